# Adding a pattern to a large `pairs` rule stopped its shard

**Found by** a tester, at 29ccf4dc. With 1,800 members, nothing was saved for over 20 s, and a node grew to 3.4 GB. With 2,100 nothing happened.

**Cause.** A rule whose group changed kept its version, and raised every pair within the change's entry, at 5 µs each. Only a group with over two million pairs got a new version.
A change of any kind did the same for the pairs of listed members that had yet to begin.

**Fix.** A group of over 256 gets a new version, whose pairs begin quiet. Absent members are loosened only if that makes at most 65,536 pairs. Otherwise the old version waits for them.

**Tests.** `TestWideningALargeGroupRaisesFewPairs`, `TestWideningAGroupOfAbsentMembersRaisesFewPairs`. 2,000 sagas also passed with no absent member ever loosened.

**Cost.** In a group of 257 to 2,000, a change of `processes` reports standing violations again.

**What failed.** Loosening as many absent members as the entry could afford. Each of the others then repaid an owed pair as it began, which loosened it too: 1,500 members took 20 s.
