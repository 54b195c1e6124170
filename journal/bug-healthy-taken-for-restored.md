# Healthy nodes were taken for backups that had run apart

An independent test of [the ruling on newer rosters](bug-restored-apart.md) found three cases, all on right clocks. None was released.

- A cluster had once been restored. One node was down while both its fellows were replaced. It then waited for them for ever, and the next restart of another node stopped the shard.
- In such a cluster, two nodes that had been replaced after `--trust-disk` came back. They stopped every live member, and told the operator to empty the only current folders.
- With no restore at all, a node came back under load after its fellows in one shard were replaced. It saved an event in its other shard while it asked for them, and then waited for ever.

In the first two, having saved since a restore was taken for having saved since the growth. It now counts only while the node's clock is earlier than that growth. Once a wrong clock has been
put right, the names of the runs decide. So that they more often can, a roster keeps those of 16 members that have left.

In the third, the mark was the whole folder's. It now also says when each shard began to save. A member does not wait for holders that have left, if each shard in which it has saved
since the growth has a fellow with the newer roster.

The tests are in `apart_healthy_test.go`.

The cost: one small synced write per replica and run, where there was one per run. An archive that ran apart on an early clock, which has since been put right, is known only if the roster lists a node that saved.

## A node that was frozen

A second test froze a node that had saved nothing since its start, and replaced its fellows. On thawing it applied the old entries in its socket buffers, dated them now, and waited for ever.
A follower now dates an entry by its events' arrival, and marks the folder again at the first fresh one. Rules and retirements have no such date, so a node that thaws to one of those still waits, until it is restarted, or given `--trust-disk` if the shard has split.

## Wrong clocks

The tester then read two more cases out of the code. A node whose clock was ahead at its last save still waited for replaced fellows. It now takes the roster if the shard's newcomers are ready
and started before it did, which they cannot be after a restore. And a restore no longer counts on a clock that has gone back since the save, as after a boot in 1970.

A clock that was ahead by more than the time to the replacement can still mislead in two ways. The node waits, until `--trust-disk`, if the newcomers are not ready or it has left that shard. And a pair
that was replaced after `--trust-disk` stops the live members if it returns. Its folders are then the same as those of backups that ran apart, and the roster lists no runs of theirs.
Letting the ready side win was rejected: it would silently drop what such backups have confirmed, on right clocks.
By reading, once-restored machines stop them too, if they boot on a clock between their last save and the last change of members.

**These stay open.** `TestNodesWhoseClocksWereAheadStopNobodyWhenTheyReturnAfterReplacement` is the expected failure for the replaced pair. The other cases have no test.
