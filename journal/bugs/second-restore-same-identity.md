# A second restore of one backup had the first one's identity

**Found by** a tester, at 29ccf4dc; [online-backup.md](../decisions/online-backup.md) had called it a limit. A client of the first restored cluster got 200 from the second, which lacked its events.

**Cause.** The nodes are restored apart, so the identity was a hash of the backup and the addresses.

**Fix.** That hash now serves only between nodes. At the first start, shard 0's leader draws the identity for clients, and commits it in the roster. Until a node has that, it takes no rules, and so serves nobody,
as in a cluster that is being founded. `TestASecondRestoreOfOneBackupIsAnotherClusterToClients` shows it. With `--replace`, the identity is the old one on purpose.

To exchange a random number from each node's restore was rejected. A node may start on an empty folder, and so have none.

**Cost.** After a restore, no shard serves before shard 0 has a quorum. The roster has one more optional field.
