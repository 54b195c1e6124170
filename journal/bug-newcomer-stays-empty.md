# A newcomer that restarts during `cluster add` gets no replica

A tester found it on real processes, at 39ddcd5e. 29ccf4dc has it too. It is open, and no fix has been tried.

**To reproduce.**

1. Start three nodes with `--rebalance 2s`, a ring of 16 processes and one `neighbours` rule. No load is needed.
2. Start a fourth, and `cluster add` it.
3. As soon as the first node logs `nodes=4`, kill the fourth with SIGKILL. Start it again after 2 s.

The command exits 0, but 15 s later the newcomer has no `shard-*` folder. A second `cluster add` changes nothing. That happened in 2 runs of 2, and not without the restart.

**Likely cause.** `Roster.Bear` ends the split, and rightly gives nothing to members that are down. But only `Bear` and `Change` call `even`, and `Change` returns before that if the members are the same. So nothing spreads the replicas when the newcomer is back.

**Test.** `TestANewcomerThatMissedItsSplitGetsAReplicaWhenAddedAgain` shows the second `add` on the roster alone, as an expected failure.

**To try.**

- Have `Change` call `even` for the same members too, and return the old roster only if no seat changes.
- Call `even` unasked when a member without a replica has been up for a while, and no shard is moving or young. A node that keeps restarting must not cause endless moves.
- Have `cluster add` say so if it ends with a newcomer empty.
