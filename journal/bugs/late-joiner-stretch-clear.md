# Fixed: the rest of a late joiner's stretch was `clear`

**Found by** fresh seeds of `TestEachNameHasAnOrderAndNothingContradictsClear`: 1065, and then 6 of 5,000.

**How it showed.** A count over a pattern has `for: 4s`. A member joins at 1 s, makes the count hold until 6 s, and reports all that 8 s late.
The stretch was reported as `late`. But its last 2 s were also `clear`, for the group that has the new member.

**Cause.** The main pass had reached 4 s without knowing of the member, so it had doubted nothing. From there it saw a stretch of 2 s, with no doubt beside it that could make it longer.
A known member that is silent leaves such a doubt.

**Fix.** The change of name says how long before it the member had joined. The timeline takes that time for a doubt which has its spans already, so a short stretch that adjoins it is a `gap`.
That also serves a member that returns late, and the first member of a plain `all` rule's empty group.

**A wrong guess.** The seed showed 1 ms, which looked like an error at a span's end. It can be almost all of the `for`.
To excuse only witnesses that cite the new member would miss a stretch that it began and others kept up.

**Test.** `TestTheRestOfALateJoinersStretchIsNotClear`.
