# A newer archive undid what older ones had saved since the restore

This was left open by the fix for [archives from either side of a split](bug-restore-across-a-split.md). The older nodes were restored, saved events and stopped. When all started together, the newer
roster won, and those events were gone. A test written for the fix showed the same across a plain move: the newcomer's log had the higher term, and 16 of 36 events were lost.

Only a running cluster could say that it had gone on. Nothing on disk told an old archive that had run again from one that had not.

A folder now records when its node last began to save events, and a roster when the cluster last grew. A node that has saved since then holds a newer roster back, ignores its
new members, and asks its fellow holders:

- If most of a split's parent's holders are in the same case, they are from backups, since a child runs only once most of them have its roster. The newer nodes are stopped, and keep their folders.
- If all holders of a shard that moved are, the roster waits until they run. The newcomer then gives way, as it does to any running group.

So a wrong clock can make a node ask, but cannot stop a cluster. `TestBackupsThatRanApartAcrossASplitLoseNothing` and `TestBackupsThatRanApartAcrossAMoveLoseNothing` show it.

Terms and log positions could not do this, since the restored side uses the same ones again. Handing the events to the child would have raced with their senders.

It costs one small synced write in each run. It does not help if the restored nodes' clocks are earlier than the growth.
