# A late, unknown member's violation lies in `clear` time

**How it showed.** Under a count over a pattern with no `size`, a new member's first events came over 5 s late. The time of its violation was already `clear`.

**It is a limit.** These two leave the same evidence when that time is due:

1. The pattern has two members, and one holds the state. A count of 2 is not reached, and the time must be `clear`.
2. A third member holds it too, and has never been heard from. The time must not be `clear`.

**What users can do.** Give a `size`, or list the members.

**Second opinion.** Agreed, a limit, for a member that the monitor does not know to be present: any finite wait has such a pair of runs, so the only other answer is never to say `clear`.
