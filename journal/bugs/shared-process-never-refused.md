# Open: a costly rule falls behind if a healthy one reads its processes

[Refusing a backlog](../decisions/refusing-a-backlog.md) left it. By itself, an overloaded rule reports a violation within 10 s of its being saved. With a cheap rule over the same processes, nothing is refused, and it does not.

**Cause.** `Backlogs` marks a process as `Needed` if any other rule reads it, and the throttle gives it no window. To refuse it would make the healthy rule late.

**Tried, and not kept.** Each slow rule gave the process a window, and the narrowest counted, unless a count or a large group read it too. The test below then passed, and on a real node the refusals ended when the rule was removed.

But it only moved the wait into the senders, and made the healthy rule share it. Four SDK senders made about four times what the costly rule could judge, on three nodes. The cheap rule was 14 s behind after 24 s, and 40 s behind half a minute after the load had fallen, when events were still refused. A longer overload would fill the senders' buffers, and lose that rule's violations for good. So the fix keeps the promise about saved events by breaking the one that a costly rule delays only itself. No way was found to keep both without a faster judge.

`TestACostlyRuleIsInTimeThoughACheapOneReadsItsProcesses` is expected to fail.

[The new judge](../decisions/status-on-the-new-judge.md) has it too, by the same choice. The test now runs on that one, in package `throttle`.

## The case that it is a limit

Take a costly rule that needs twice the cores that there are, and a cheap one over the same processes. Two executions have the same events up to some time. In the first, the next event violates only the cheap rule, and in the second only the costly one.
When that event arrives, the node cannot tell which it is without judging it by the costly rule, for which it has no time.

- If it refuses the event, the first execution's verdict waits for the costly rule, and no longer does "a costly rule delay only itself".
- If it saves the event, the same holds for each one that follows. The costly rule's backlog then grows without bound, and the second execution's verdict is over 10 s late.
- If it saves the event and skips some of that backlog, a violation there is lost, or `uncertain` for want of budget. Judging the newest first only chooses which verdicts are late.

So one promise must give, and the product takes the choice in which the costly rule alone is late, nothing is lost, and `status` names the rule. The row stays until a second reader has weighed this.
