# A wiped first node founded a cluster if all the others were away

This is what remains of [the first node that lost its disk](first-node-loses-disk.md). It is fixed by the refusal in the last section; what comes before is how it stood until then. The node has no `--peers` and an empty folder, and every other
member is down or cut off while it listens. It founds a cluster of one, and acknowledges events from clients that have not met the real cluster.
A [backup of its time alone](first-node-old-backup.md) is in the same place.

**Fixed: what happens when the others return.** The wiped node turned them away and went on for good. The backup discarded what it had acknowledged. Now each stops, says why, and
keeps its folder, from which `--trust-disk` serves the events. A member's hello says that it has the callee in a confirmed roster, so a stale roster stops nobody.
The backup knows [that it has saved events since the cluster grew](restored-apart.md). `TestAFirstNodeThatHasSavedEventsAloneStopsAndKeepsThem` shows both.
The cost: a lone node of another cluster, at a dead member's address, stops too unless it has `--trust-disk`.

**Open: the time until then.** These two runs give the node the same disk, command line and messages:

1. `skewmon node --rules r.yaml` starts for the first time. It must found a cluster and acknowledge events.
2. It did so, grew to three, and lost its disk. It starts with the same command, while the other two are off.

For the backup, the first run is a lone node that is restored as documented. So no rule within the node can serve the first and not the second. These were weighed:

- A flag for founding, or refusing `cluster add` until the first node's `--peers` list others. Either closes it, and breaks the documented commands.
- A mark outside `--data`. It goes with the machine, and would keep an emptied folder from making a new cluster.
- A client that names another cluster. It is already refused, and it looks the same after a cluster was emptied on purpose.

`TestAWipedFirstNodeFoundsNothingWhileAllOthersAreDown` and `TestABackupOfALoneNodeServesNothingWhileAllOthersAreDown` show it, as expected failures.

An independent check agreed about the wiped node. For a backup it named a partial fix: a lone node's unpacked folder can be recognised, and could be made to need `--trust-disk`.

**That was tried on real processes, and undone.** The backup of a grown cluster's first node did wait, and then had all 20 events, where it now serves 2 until the others return. But the documented restore of a
single node leaves the same folder, so it never became ready either, and nor would a lone node whose folder was moved. Those users gain nothing. Their remedy, `--trust-disk` in the node's command, also turns off the stop
that is described above, and the check for a newer roster. And it would still miss a wiped node, a snapshot and an earlier release's archive. A node whose `--peers` list the others already waits.

## The fix: such a node is never one of several

The proof above assumes that `cluster add` must succeed. It need not. A node whose `--peers` name no other is now kept from being a member of a larger cluster, at both doors:

- `cluster add` asks the lone member and each newcomer, and is refused with the exact flag to add. `TestALoneNodeIsNotGrownUntilItsPeersNameAnother` shows it.
- A node exits at its start if its roster, from its disk or from a member that dials it, has others. That covers a cluster that grew under an earlier release, and a flag that is taken out again.
  `TestAMemberOfSeveralDoesNotStartWithoutPeers` shows it. A warning would have left those clusters open to the loss, and the earlier manual already asked for the flag.

With other peers the node already waited, so both tests that were expected to fail now pass. Since no member of several starts without peers, `cluster add` need not ask the members of a larger cluster, some of which may be dead.

A mandatory `init` command was not chosen, since it would change the first command of every cluster for the sake of the few that grow from one. **Cost:** one restart of the lone node before it grows.

**Deleted:** the claim in a peer's hello, and the stop of a lone node that another cluster dials. That also ends the false stop of a lone node at a dead member's address.
A node that is given an empty folder *and* a new command line without peers founds a cluster, as it was told to.

## An independent test

On the third release, the wiped first node of a grown cluster was ready alone. Another such cluster was killed and upgraded: its first node exited with the `--peers` to give, and with those it rejoined with all its verdicts.
A cluster that was grown by the new steps lost none of 4 events after its first node was wiped.
