# A limit: a costly rule falls behind if a healthy one reads its processes

[Refusing a backlog](../decisions/refusing-a-backlog.md) left it. By itself, an overloaded rule reports a violation within 10 s of its being saved. With a cheap rule over the same processes, nothing is refused, and it does not.

**Cause.** `Backlogs` marks a process as `Needed` if any other rule reads it, and the throttle gives it no window. To refuse it would make the healthy rule late.

**Tried, and not kept.** Each slow rule gave the process a window, and the narrowest counted, unless a count or a large group read it too. The test below then passed, and on a real node the refusals ended when the rule was removed.

But it only moved the wait into the senders, and made the healthy rule share it. Four SDK senders made about four times what the costly rule could judge, on three nodes. The cheap rule was 14 s behind after 24 s, and 40 s behind half a minute after the load had fallen, when events were still refused. A longer overload would fill the senders' buffers, and lose that rule's violations for good. So the fix keeps the promise about saved events by breaking the one that a costly rule delays only itself. No way was found to keep both without a faster judge.

[The new judge](../decisions/status-on-the-new-judge.md) has it too, by the same choice.

## The case that it is a limit

Take a costly rule that needs twice the cores that there are, and a cheap one over the same processes. Two executions have the same events up to some time. In the first, the next event violates only the cheap rule, and in the second only the costly one.
When that event arrives, the node cannot tell which it is without judging it by the costly rule, for which it has no time.

- If it refuses the event, the first execution's verdict waits for the costly rule, and no longer does "a costly rule delay only itself".
- If it saves the event, the same holds for each one that follows. The costly rule's backlog then grows without bound, and the second execution's verdict is over 10 s late.
- If it saves the event and skips some of that backlog, a violation there is lost, or `uncertain` for want of budget. Judging the newest first only chooses which verdicts are late.

So one promise must give, and the product takes the choice in which the costly rule alone is late, nothing is lost, and `status` names the rule.

## Second opinion

A reader who wrote none of this agrees. The three cases are all that a node can do with an event, and none depends on how fast the judge is: some condition is always too dear.

The reader also weighed the other side, since P3 and P6 are the brief's own promises and refusing would keep both to the letter.

| Choice, at four times what the costly rule can judge | The cheap rule | The costly rule | Ends when |
|---|---|---|---|
| Refuse at 5 s of work | 40 s behind in the run above. Once the senders' buffers are full, three quarters of its time is a `gap`, for good. | In time for a quarter of its events, and a `gap` for the rest | The rule is changed |
| Refuse at, say, 10 minutes of work (not built) | The same, from 200 s on | 10 minutes late, and the same `gap` | The same |
| **Refuse nothing** | In time, and whole | Ever later, and whole | The rule is changed, or its backlog [fills the disk](../../docs/storage.md#as-the-disk-fills), where events are refused |

Only the last loses nothing, and only there can one team's rule not blind another's. The contract makes the same choice in so many words: work that is too large "may make a verdict late, never uncertain", and "a costly rule delays only itself, and `status` names it".
So it is a limit, and its row has moved to [the limits](../../docs/limits.md).

One thing was a fault: nothing paged anybody, so a rule could be days behind and look quiet. A rule that `status` has named for 30 s now raises the alert `slow-rule`.

The test that was expected to fail asked for the first choice. `TestACostlyRuleIsInTimeUnlessThatWouldDelayACheapOne` keeps its story and its first half. It then requires the cheap rule's verdict within 1 s, no refusal, the costly rule's name, and its verdict in the end.
