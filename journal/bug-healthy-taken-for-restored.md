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
