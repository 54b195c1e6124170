# Trust a disk once

`--trust-disk` let a node take part without hearing from the other replicas. An operator needs that whenever one node restarts beside a dead one, and it is harmless then.
But a flag stays in a unit file. A later start on an empty or restored folder then formed a quorum with a lagging replica, and acknowledged events were gone.

| Option | Why not |
|---|---|
| Keep the flag, and note in the folder that it was used | An emptied folder, or an older backup, has no such note. Those are the very cases. |
| Heed the flag only once every replica has answered | Two folders that are only unmounted would still be written off. And it would not help beside a dead node. |
| A request to the running node | No backup could bring it back. But some uses come before the node serves, and it needs credentials in an outage. |
| A file that the next start deletes | Chosen. |

A backup that is taken between the command and the start has the file. So the file names its own time of birth, which no archive keeps, and the machine's boot and the time, which give a snapshot away.
What is left is a snapshot that is both taken and put back within those 5 minutes, with no reboot.

The flag is still accepted, so that a node which has it left on starts, and is ignored with a warning.

Trust was also renewed whenever that run found damage in its log, even months later. To renew it only for the entries that were on the disk at the start [was not enough](../bugs/old-trust-order.md).

An independent test, on real nodes beside a dead one: the order worked once, and not at the next start, after `cp -a`, or from a `tar` unpacked in an empty folder or over the old one.
An order that root gave stops another user's node with the reason, and giving it again as that user mends that. With all three disks rolled back, the nodes logged the loss for each of 60 Go senders.
