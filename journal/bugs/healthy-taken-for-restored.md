# Healthy nodes were taken for backups that had run apart

An independent test of [the ruling on newer rosters](restored-apart.md) found three cases, all on right clocks. None was released.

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
A follower now dates an entry by its events' arrival, and marks the folder again at the first fresh one. Rules and retirements have no such date.

An independent test of the core then cut a node off during a replacement, and crashed its other fellow. It waited for both, and ignored the newcomer, so two healthy replicas saved nothing.
A replica that has served in a run which began before the growth is no backup, so its node no longer waits for holders that have left. That also mends a thaw to rules or a retirement.
The tests are in `apart_missed_test.go`. A restored node is misjudged so only if its early clock passes the growth during that run, and the roster does not list it.

## Wrong clocks

Two more cases were then read out of the code. A node whose clock was ahead at its last save still waited for replaced fellows. It now takes the roster if the shard's newcomers are ready
and started before it did, which they cannot be after a restore. And a restore no longer counts on a clock that has gone back since the save, as after a boot in 1970.

## A replaced pair stopped the members

A pair that was replaced after `--trust-disk` stopped the live members if it returned on wrong clocks. Its folders are the same as those of backups that ran apart, and the roster lists no runs of theirs.
Letting the ready side win would silently drop what such backups have confirmed.

**Tried and undone.** The pair [stood aside](../../internal/store/README.md#a-copy-that-has-saved-events-apart) unless the roster's runs proved that it had run apart. An independent test of that restored such a pair on right clocks:
acknowledged events vanished from the cluster, and with a late third node all of shard 0 was stopped. That is worse, and plainer (`TestBackupsOfAReplacedPairThatHaveSavedTurnTheMembersAway`).
So a pair stands aside only if its clocks show no saving since. `TestNodesWhoseClocksWereAheadStopNobodyWhenTheyReturnAfterReplacement` and `TestOnceRestoredNodesOnEarlyClocksStopNobodyWhenTheyReturn` are expected failures.

## Nodes that waited for a dead fellow

Once [unlisted backups waited for their fellows](restored-apart.md), so did a healthy node that had missed a move, if a former fellow was dead and the roster listed neither. A test of that fix found it.
A node whose clock had been ahead waited too, if the newcomers were not ready or started after it.

Both now ask a newcomer for the first entry that their last run saved, or for their last entry if that one has expired. If it is in the newcomer's log, they have not run apart, and go on.
`TestANodeThatMissedAMoveRejoinsThoughAFormerFellowIsDead` and `TestANodeWhoseClockWasAheadRejoinsThoughItStartsBeforeItsNewFellows` show it.

## What is left

Besides the replaced pair, those two still wait if their last entry too has expired from the newcomers. A backup that has run apart, and starts before its fellows, then has the same evidence,
and would lose its events by going on. They stop nobody else, and `--trust-disk` ends the wait.

## Fixed

[A lineage](../decisions/lineage.md) now decides, and no clock or list of runs is read. `TestAReplacedPairWithNothingOfItsOwnDeletesItsCopiesAndStopsNobody` and
`TestANodeRejoinsThoughItsFellowsWereReplacedAndAllThatItHoldsHasExpired` show it.
