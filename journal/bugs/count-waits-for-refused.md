# A count waited for a member that was refused

It showed in trials of [refusing a backlog](../decisions/refusing-a-backlog.md). One busy member overloaded a count, and a violation of the quiet members alone was 28 s late. In the test it comes 26 s after it happened.

**Cause.** A count takes all its members' events in order of time. A refusal is no silence, so it does not go on without the busy one. The quiet members' events then wait as a backlog, and in the test they are refused too.

**A wrong guess.** The first test counted from when the violation was saved, and passed: most of the wait is in the senders.

**Tried, and not kept.** The count went on without a member that the others had long outrun, as without a silent one. The violation then waited 52 s. The likely reason is that the search still pays for the member's unread events before it judges, and the retrial pays for them again.

On [the new judge](../decisions/status-on-the-new-judge.md) the violation waited 11.6 s, and ever longer as the overload went on. That judge goes on without a member that has lost 5 s, and judges it in a late pass. But it never got to that.

## The cure

It is all in what is refused. The test's busy member makes 2.2 times what the judge can do.

| Step, each on top of the last | The quiet members' violation at 10 s |
|---|---|
| Refuse no member that makes under a quarter of the mean, and count a late pass's debts as backlog | Still 11.6 s late. The busy one's window is refilled, so the main pass never comes to its last event. |
| Shut that window until the main pass has gone past all that it has saved | The same. "Quiet" went by the backlog, so nobody was quiet at the moment when that was empty. |
| Go by the last 5 s of events | 10 s late. The judge idled while the window was shut, which the gauge took for a sign to double it. |
| Do not double a shut window | **5.3 s late.** From 22 s into the overload, 0.2 s. |

The price is that the count's time is a `gap` while it goes without the busy member, whose own violations are late verdicts. So this is done only if the quiet members could violate the count by themselves.
The longest wait is at the change: the 5 s of patience, and up to 5 s of work for the busy member's last window before it.

**What stays.** A busy member that is unmeasured or a copy [must keep up with the rest](../decisions/refusing-a-backlog.md), so the count's members are then refused together as before. That falls under [late-under-load](late-under-load.md).
This was tested on the judge and the gauge together, and not on real nodes: `TestACountReportsItsQuietMembersWhileABusyOneIsRefused`.

## Back in part

11320ae5 has a costly `all` rule take short windows, so that it no longer delays other rules by 20 s. From that commit on, the test's later violation comes after 3 to 6 s, where the test allows 1.

**Traced.** The main pass and the late pass shared the rule's pace. The late one cost 17 ms a step, which set that to 32 ms. The test's judge has 14.5 such steps a second, so the main pass, which cost under 1 µs, covered 0.46 s in each.

**Fix.** While a late pass runs, each window of the main pass that costs under 2.5 ms doubles the next, up to 250 ms. A dearer one, or a member that has caught up with it, puts it back to the rule's pace.
A budget for each pass would do the same with more state. The test passes with its limit unchanged. It is still not run on real nodes.
