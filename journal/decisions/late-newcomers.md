# A newcomer takes a seat only once it is on time

## The problem

While three nodes grew to nine at 4.2M/s, [verdicts came 4 to 5 s late](../measurements/where-many-shards-spend-time.md#a-machine-lost-and-six-gained). We had blamed the copy of a checkpoint.

The copy costs the others little. We found the likely cause by reading, since the old run had no trace. A replica is *ready* once it is within 3 s of the log, and a learner that was ready was made a voter, whereupon an old voter was removed.
A move replaces all three, at 0.1 s a step. So a shard could go from three judges that were on time to three that were 3 s behind, and that then took its senders too.

## The change

A learner is ready only once it has been level: it has applied a barrier within 0.1 s. Until then it does not serve either, so it gets no calls, and does not make its node turn away the senders of other shards.
After 10 s within 3 s of the log it counts as ready all the same, since under overload the voters are no better.

| Option | Why not |
|---|---|
| The leader compares the learner's applied index with its own | It takes a new field in a message that the fifth release reads too. |
| The node delays `SetMembers` | The learner would not be added, and so would not begin to copy. |

**The price:** a move takes longer, and a dead member's successor votes up to 10 s later.

## The gain

One run of 30 s on nine machines at 3M/s: the worst verdict took 1.0 s, at a split, and the move itself cost at most 0.55 s. That move took 22 s, as a robbed newcomer copied three checkpoints, so the run saw two splits and one move.
It had no old build beside it, and a lower load than the old run. [The final runs](../measurements/final-curve.md#three-nodes-grow-to-nine) took 1.2 s at 3M/s, but 4 and 10 s at 4.2M/s. `TestANewcomerThatIsStillBehindTakesNobodysPlace` failed before the change.

The first version also made such a learner quicker to copy another checkpoint, since a member that is not ready weighs a replay by its measured pace. That may explain the three copies. The choice now goes by the 3 s alone, as before.
