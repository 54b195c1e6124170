# A large group whose members all matched stopped its shard

A rule `over: pairs` keeps a line for each pair that is violated or in doubt, and nothing limits how many. The old judge stopped at two million, and called the rule full.
With 700 members in one state, the judge alone took one step of 1.4 s for 244,650 pairs, and then held 314 MB. By that, 3,000 would take 25 s and 6 GB. That was not run.
A node that runs out of memory so would do it again after a restart, until it is given more.

**Cause.** Every member with a short window moves in the same step, and each pair that meets is visited in it. [A visit yields](dense-burst-stops-shard.md), but their number has no bound. The budget learns of the cost only afterwards.

| Option | Outcome |
|---|---|
| **Move members only until a step has 32,768 meetings** | Built. It bounds the step, but not the memory. The marks of the rest are put back, since nothing tells beforehand how many a member will meet. |
| **Past 524,288 pairs, give a member one verdict for all its further pairs** | Built (`pairs/room.go`). The contract has the sentences: past its bound in memory a condition is `uncertain` with reason `error`, and in a large group that may name one member. |
| Keep a standing violation in a few words | Not built. It would move the limit from 1,024 members to about 5,000, and a group may have 50,000. |
| Limit the meetings and not the timelines | Rejected. A rule with no index meets every pair, and violates none. |

A member is crowded out only if the group is full and it would make over 16 new pairs, so a clash of two elsewhere is still reported.
Its doubt lasts as long as the state that matched, since a pair finds a violation only as it begins. Meanwhile it looks nobody up.

The judge alone, on three busy cores, one run each. All members take one channel, and their own 5 s later.

| Members | Heap | Longest step | All steps of the first second | Violations, and members in doubt |
|---|---|---|---|---|
| 700, before | 314 MB | 1.4 s | 1.4 s | 244,650, 0 |
| 700 | 231 MB | 0.25 s | 1.0 s | 244,650, 0 |
| 3,000 | 475 MB | 1.1 s | 2.8 s | 524,800, 1,975 |
| 20,000, first try | 646 MB | 67 s | 31 s | 524,800, 18,975 |
| 20,000 | 644 MB | 0.8 s | 7 s | the same |

The rows for 700 and 3,000 are of the first try too. That sorted all of a member's meetings before it dropped them, and did not count them towards the step.
It also never recovered under a rule with no index: the pairs of doubted members kept their timelines, which kept the group full. Those now count only towards twice the limit.

**What it costs.**

- Between 1,025 and 2,000 members that all match, the fifth release reported each pair, and this one does not.
- With no index, every state may match every other. So each member that changes while the group is full stays in doubt until it changes again.
- The rule is late while the crowd lasts. Each heartbeat of the 20,000 took 6 s, and their leaving the crowd 22 s.
- A sweep still visits every timeline in one step, which is the longest step above.
- Members that are behind the index are surveyed together, so their step has only the second bound. If they have over 524,288 meetings, some are crowded out though nothing is violated.

**Tests.** `TestAGroupWhoseMembersAllMatchIsJudgedInShortSteps`, `TestACrowdThatHasNoRoomIsInDoubtAndHidesNoOtherViolation`. It was not run on real nodes.
