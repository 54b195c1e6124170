# Open: a costly rule falls behind if a healthy one reads its processes

[Refusing a backlog](refusing-a-backlog.md) left it. By itself, an overloaded rule reports a violation within 10 s of its being saved. With a cheap rule over the same processes, nothing is refused, and it does not.

**Cause.** `Backlogs` marks a process as `Needed` if any other rule reads it, and the throttle gives it no window. To refuse it would make the healthy rule late.

**Left to try.** It could be refused all the same, but one rule would then hold up the others. No fix was tried.

`TestACostlyRuleIsInTimeThoughACheapOneReadsItsProcesses` is expected to fail.
