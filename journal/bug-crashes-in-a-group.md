# Members that crash together cost by their pairs (partly open)

It was found by repeating the test of [restarts](bug-restarts-in-a-group.md), with the 6,599 members starting again without having closed.
Three nodes with one shard shared six cores of an overloaded host. Another rule reported 55 of its 124 violations in the next 20 s, the latest after 6 s, and nodes took up to 0.94 GB.
Seven minutes later, with the senders gone, each node still used a core, and 1.8 to 2.9 GB. Before the fix for restarts, the first 20 s were alike: 75 of 124, and 0.86 GB.

Such a member's state is unknown from its last saved event to its return. That gap was stored for each of its pairs, 21 million in all.
The rule's account pays for raising them, and at most two million exist at once. Even so the shard fell behind its log, while its judge used about a third of a core. Whether it does on an idle host is not measured.

## The fix

The guest now lists the gap, and its pairs stay quiet. A reader cuts each pair's span at the gaps of its two members, and the member gets one span of its own, as for a [late close](bug-late-closes-in-a-group.md).
The earlier plan was to end the guest's stint there. But the pairs do not end, and a list beside the stints needs none of their cases.

2,000 SDK members were killed and started again, beside three nodes on three shared cores. The default stream had 2,642 gaps for two million pairs. Both rules stayed within 0.3 s, and a node took 244 MB.

`TestMembersThatCrashTogetherCostByTheirNumber` shows it: its 300 members stored 134,910 verdicts. `TestAGapThatIsSummedUpGivesEachPairTheSameVerdicts` compares both forms on random logs. It found two mistakes:

- A pair that ended inside a gap ended with an empty `clear` span. An end that comes alone now takes the status of the moment before.
- Under `for`, a gap also puts a short stretch after it in doubt, and some of those came out `clear`. That was not traced, so rules with `for` keep the old way.

**Cost.** A group's block has two new flags, which earlier releases cannot read. They are written only once this judge is in charge.

## What is left

Each of these still costs all of a member's pairs: a crash under `for`, a gap whose event has no state, a 33rd gap in ten minutes or while a partner is silent, a clock step, an error and a seal.
`TestMembersThatCrashTogetherUnderForCostByTheirNumber` shows the first, as an expected failure.
