# A rolling upgrade filled the upgraded nodes' volumes, and the shard stayed stopped

A tester found it, from 29ccf4dc, with history at its budget and free space for about 15 s of writes. The first upgraded node filled, and then the second. All three answered 503 until the volumes were made larger.

**Causes.**

1. Nothing expires in a rehearsal. It freed room by copying a newer checkpoint, but by the clock alone: after 15 s, or a rest of up to 10 minutes.
2. Once the handover was due, a replica copied only from another rehearsal. The second node so grew without end while it waited for the first.
3. The first did not come back even with room. The leader had begun its log anew, and the one checkpoint that it would take needed older entries. I had not foreseen this one: the new test failed on it.

**Fix.** A rehearsal copies the checkpoint of the judge in charge once a fifth of its volume's free space has gone, or a third if the handover is due. So does one that cannot open its own. The other rehearsals follow it, as before.

| Considered | Why not |
|---|---|
| Let a rehearsal expire | Only a checkpoint frees files, and after one the old binary could not go back. |
| Go by the shard's limit | The old leader hears nothing of a rehearsing node's disk, and all of a node's rehearsals fill one volume. |

**Cost.** More copies on a tight volume: one every few seconds in the tester's case, where the upgraded nodes now peak at 44 of 60 MiB. A node is not ready during a copy. If a third of the free space goes faster than both nodes can copy, the handover waits for a lighter load or more room.
The last old node's log still grows until it is upgraded. If it fills, the other two go on, and it comes back once it is upgraded.

`TestARehearsalFillsNoDiskWhileItsHandoverWaits` shows the second and third causes, and `TestARehearsalThatUsesUpItsVolumeCopiesThoughItRests` the first.

## Three reports that were no faults

- **`cluster drain` hung in mid-upgrade.** A shard that had been handed over was to move to an old node, which cannot judge it. To go on would have left one copy of its state. `status` names the node, and the drain ended 2 s after that was upgraded. [The guide](../../docs/upgrading.md) now says so.
- **Over 2,000 new verdicts followed an upgrade from 7f3e259,** with or without expiry. That release never ended the pairs of processes that had gone. In two runs all 4,297 were a `gap` from a pair's last event on, and none overlapped an older span.
- **With unmeasured senders, about one export in nine did not give its verdict.** In all 12 that were looked at, `check` found the same violation as `possible`. The cluster knew each sender's least delay from events outside the trace. `explain` says that it has not reproduced it, as promised.

A second reader agreed that these three are no faults.
