# Splitting shards

## The problem

A cluster's shard count was fixed when it was founded. Three default nodes have one shard, so `cluster add` brought no capacity: the shard had three replicas however many nodes there were.
Processes never changed homes and predicates never changed owners, which was what kept each predicate's verdicts in one log and in order.

## Options

Only the last was built. The others lost on paper.

| Option | Why not |
|---|---|
| Found many small shards from the start | Borders are what shards cost. At 375 processes a shard saves 1.7 events for each one sent, so every three-node cluster would pay for growth that it may never have. |
| Found an empty shard, copy the history through its log, and hand predicates over at a time, as a change of rules does | The whole history passes through Raft and the judge again. A time is also the wrong cut: late events, relays that are waited for, members of older rules and sealed processes all carry state across it, and each would need a protocol between two logs. |
| Add three learners, and let them break away at an entry | A learner may already hold entries past the break, and a node that keeps both halves would need two replicas of one group. |
| **Fork the log and the state at one entry** | Chosen. Both halves know all that the whole knew, so each only has to drop what is the other's. |

## How it works

1. The roster gains a *young* shard, with its processes and its parent's nodes. Nodes route by that at once.
2. The parent's leader commits the split. Each replica that applies it takes a checkpoint and makes the child's folder from its own files.
3. At the next entry of either log, that half drops the other's predicates without a word. A frame that a sender's node proposed for a process that has left is refused, and resent.
4. When the child answers, the roster records the parent's last verdict before the split. The child then moves like any shard.

What took thought:

- **Who owns a border.** Pairs between two shards went to one of them by the parity of their numbers. After a split that would have moved pairs between shards that took no part in it.
  The parity is now taken of the two ancestors that first parted, so a pair only ever goes from a parent to its child.
- **Order across two logs.** A child numbers its verdicts on from the parent's last. A reader opens the child only once it has read the parent that far, and a cursor that lacks the child starts it there.
- **Distrust of disks.** A replica that starts must hear both others. A child would therefore have stood still if one of its three nodes was down, though its parent had a quorum.
  But if the split's entry lies beyond the floor that the parent's replica learnt when it started, this node cannot have run the child before, and has nothing to forget. Such a child starts at once.
- **Sharing files.** Copying up to 9 GB would stop the child for a minute and double the disk. Full files are hard links, and only the log's last segment is copied. But old segments are shredded by truncation,
  and repairs truncate too, either of which would destroy the twin. `Truncate` therefore takes a copy first if the file has another name.
- **Replaying from the start.** A new replica of a child may replay the log from entry 1, where the entries were its ancestors'. So a machine's identity follows the placement in its log, and not its folder.
- **Sizes.** Halving gives a half and two quarters for three shards, and so twice the capacity on three times the nodes. `cluster add` takes several nodes, and the first cut is then a third.

## Checks

| Check | Result |
|---|---|
| The oracle's executions through real nodes, with two splits in the middle, against one shard; 71 seeds | The same violations in 69. The other two have unsteady clocks, and fail the oracle's audit on one shard as well. |
| Stories of restarts, seals and changes of rules, with the detector divided at a random step; 60 seeds | The halves reported exactly what the whole did. |
| `verify --nodes 9 --founders 3` for 20 minutes at 30,000 changes a second, seed 1700 | Every promise held, through 282 faults. Its two splits came in the first episode. |
| About 75 shorter runs that grew to 9, 12 or 15 nodes, while 2 to 8 nodes lost power or their disks | Every promise held in each whose nodes had their ports. |

One run seemed to show checkpoints that no replica could read. The program had been replaced under it, and a restarted node read a newer format. Others failed because two runs on one machine took each other's ports.

## Large clusters

With 100 node processes and 34 shards on 12 cores, an idle node made 2,300 writes a second, and a reference node 5,000. Most were pulses and probes. A link that has carried nothing for
a second now gets a pulse every 800 ms, and a node probes less often as the cluster grows, down to every 50 ms. That gave 670 and 3,000; a node among nine makes 875.
Both runs used all 12 cores, since an idle node's timers cost up to 0.2 core on that machine, so the figures only compare. Under 6,800 intervals/s nothing was missed or wrong, with a p99 of 460 ms and a late generator.
Pulses still grow with the square, at a sixteenth of the rate.

[The cursor](cursor.md) still grows with the shards.

## Left open

- Shards never merge, and a child starts with all of its parent's history, which must then cross the network. That expires as usual.
- An `all` rule stays with its founding shard, which goes on copying all its members.
- The cut goes by the topology, and not by measured rates.
- If two of a parent's three replicas both skip the split's entry, by copying a later checkpoint, the child was thought to have one copy and wait for `--trust-disk`. A tester forced that three times, and it ran by itself.
