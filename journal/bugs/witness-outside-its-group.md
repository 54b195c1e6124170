# A witness cited a process that its group lacked, and stopped the shard

**Found by** the seeded test of extreme input, once a change to the clocks had altered what its logs do.

**How it showed.** Applying an entry failed with "malformed data", as it would on every replica. A violation of a plain `all` rule was named `p0, p1, p2` and cited `p3`, which the verdict log cannot spell.

**Cause.** `p3` left, the judge named the group without it, and it then returned with a date in that time, while a candidate of that time was still waiting. The main search leaves such a member to a late pass. The two searches for witnesses near a joining or a leaving did not.

**A wrong guess.** The first suspect was the amending of rules in place, since the test changes them often.

**Fix.** Both searches leave out the members that are owed a late pass.

**Test.** Seed 26 of `TestExtremeInputNeitherStopsNorPartsReplicas`.
