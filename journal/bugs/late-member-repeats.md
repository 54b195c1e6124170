# A count's violation was reported twice beside a late member

**Found by** [100,000 fresh plays](../measurements/fresh-seeds.md), in seven. Each violation is true. All are now mended by [one record of witnesses](../decisions/one-record-of-witnesses.md). The rest of this entry is from before that.

| Seeds | What is repeated | State |
|---|---|---|
| 400012780, 400090001 | A late pass's witness ends at a restart or a change of members, and its next verdict has the same one. | Mended: if both come in one run, the second is an extension. |
| 400060552, 400094878 | The same, but the two come in different runs of the pass. | **Open** |
| 400038791, 400067050 | A witness was published, the members changed, and a late verdict extended it. The main pass then reported it anew, since the change had cleared its seam's `resumes`. | Mended: a late extension under the present members sets that again. |
| 400082810 | Under `for`, a late verdict reports a stretch that was published just after a change of rules. | **Open**, not traced. dd2160c0 fails alike. |

400012780 and 400060552 show it only when they are searched as a group of over 64 is.

**A cure for the second row, not tried.** Each late pass remembers its newest witness, as the main pass does. That changes the checkpoint.
To keep a seam at the end of every run needs no such change, but a long pass would push the others out of the 64.

**Tests.** `TestALateWitnessCountsOnceThroughAChangeOfMembers` has all seven seeds.

**Two more** came from core's `TestLateMembersLoseNothing`, in the world `declared`: seeds 7400578 and 7402756, which `TestALateMembersOwnWitnessCountsOnce` has. In both, one member alone is the witness, and the rule's own name has it twice with no `gap` between.
In the first, the late verdict for the time between had waited for a relay, and `joinSeams` never marks such a one. In the second, the main pass has the witness twice in a row, and the later has no mark: the first made a seam, but not one that `resumes`. Why it is found again is not traced.

Seed 7601557 (`declared`) is like the second. In 7500502 (`offsets`) both verdicts are marked as extensions, so it counts once, but the oracle wants a doubt between them. All four also fail without [the two cures](stall-repeats-witness.md#two-more-from-fresh-seeds).
With those, `TestLateMembersLoseNothing` and `TestLateRelaysLoseNothing` ran 10,400 fresh seeds in each of their three worlds, and only these last two failed. The first two came from 8,800 seeds on an earlier form of the cures.
