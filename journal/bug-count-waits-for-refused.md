# Open: a count waits for a member that is refused

It showed in trials of [refusing a backlog](refusing-a-backlog.md). One busy member overloaded a count, and a violation of the quiet members alone was 28 s late. In the test it comes 26 s after it happened.

**Cause.** A count takes all its members' events in order of time. A refusal is no silence, so it does not go on without the busy one. The quiet members' events then wait as a backlog, and in the test they are refused too.

**A wrong guess.** The first test counted from when the violation was saved, and passed: most of the wait is in the senders.

**Left to try.** Go on without a refused member, as without a silent one. That time would be a `gap`, and its backlog would need a retrial. No fix was tried.

`TestACountReportsItsQuietMembersWhileABusyOneIsRefused` is expected to fail.
