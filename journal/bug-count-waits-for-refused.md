# Open: a count waits for a member that is refused

It showed in trials of [refusing a backlog](refusing-a-backlog.md). One busy member overloaded a count, and a violation of the quiet members alone was 28 s late. In the test it comes 26 s after it happened.

**Cause.** A count takes all its members' events in order of time. A refusal is no silence, so it does not go on without the busy one. The quiet members' events then wait as a backlog, and in the test they are refused too.

**A wrong guess.** The first test counted from when the violation was saved, and passed: most of the wait is in the senders.

**Tried, and not kept.** The count went on without a member that the others had long outrun, as without a silent one. The violation then waited 52 s. The likely reason is that the search still pays for the member's unread events before it judges, and the retrial pays for them again.

**Left to try.** The search could leave those events to the retrial alone, and the window could follow the retrial. All of an overload would then be a `gap`, and a retrial's wait of 5 s would make the busy member's own violations late instead.

`TestACountReportsItsQuietMembersWhileABusyOneIsRefused` is expected to fail.

[The new judge](status-on-the-new-judge.md) has it too: the test now runs on that one, in package `throttle`, and the violation waits 11.6 s.
It goes on without a member that has lost 5 s against real time, but the quiet members are refused along with the busy one, so none pulls ahead.
To mend it, refuse only the members that make the backlog, and count a late pass's debts as backlog.
