# Open: a costly rule falls behind if a healthy one reads its processes

[Refusing a backlog](refusing-a-backlog.md) left it. By itself, an overloaded rule reports a violation within 10 s of its being saved. With a cheap rule over the same processes, nothing is refused, and it does not.

**Cause.** `Backlogs` marks a process as `Needed` if any other rule reads it, and the throttle gives it no window. To refuse it would make the healthy rule late.

**Tried, and not kept.** Each slow rule gave the process a window, and the narrowest counted, unless a count or a large group read it too. The test below then passed, and on a real node the refusals ended when the rule was removed.

But it only moved the wait into the senders, and made the healthy rule share it. Four SDK senders made about four times what the costly rule could judge, on three nodes. The cheap rule was 14 s behind after 24 s, and 40 s behind half a minute after the load had fallen, when events were still refused. A longer overload would fill the senders' buffers, and lose that rule's violations for good. So the fix keeps the promise about saved events by breaking the one that a costly rule delays only itself. No way was found to keep both without a faster judge.

`TestACostlyRuleIsInTimeThoughACheapOneReadsItsProcesses` is expected to fail.

[The new judge](status-on-the-new-judge.md) has it too, by the same choice. The test now runs on that one, in package `throttle`.
