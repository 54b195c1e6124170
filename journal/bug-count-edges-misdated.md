# Open: a count's verdicts can be wrong at a member's return

Fresh seeds of the oracle's tests of counts found these, each in one story of some hundreds or thousands. They were read, and no fix was tried.

- **A restart.** A member's state is unknown, and then matches. A message shows that its partner had moved to another matching state by then, though that move has the later label. The time between the two labels is `clear`, for under a millisecond in the stories that were read.
- **A proof from before its witness.** Under `for`, a stretch begins while a member is silent. That member's backlog then proves a stretch of its own, which by their labels runs into the first. The first is published as `proven`, with its own date and witness, though the condition had lapsed for 1.2 ms before that.

`TestACountsVerdictsAreRightAroundAMembersReturn` is expected to fail.
