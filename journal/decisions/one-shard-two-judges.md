# One shard, two judges

## The problem

A design review counted 105 methods of `detect.Detector` that the shard called, from 31 files. The ferry used 17 of its types.
[The new judge](new-judge.md) has 15 methods, so it could not take the old one's place.

Reading the calls showed why there were so many. The old judge was three things: it admitted frames and sealed senders,
it was the only reader of old events, and it judged. By that review, 11 of the calls were about judging.

## The decision

The three are now apart.

| Part | Job |
|---|---|
| `store/shard/senders` | Says whether a frame has a place, numbers events, and keeps silences and tombstones |
| `store/shard/core_*.go` | Decides, from the log alone, who is given up on, what is too old, and what expires |
| `core.Engine` | Judges. It refuses only a frame that does not decode, and seals nobody. |
| `column.ReadPage` | Reads a chunk of history with its labels, from the memo and frames alone |

While both judges exist, the machine applies its log through `judge`, an interface that each implements. The old one's side is
`old_judge.go` and `old_expiry.go`. `shard.CoreJudge` chooses the new one, and so does linking with `-X .../store/shard.release=core`.

**A chunk of history is a page of the judge, and its memo is the page's head.** That is 251 bytes for 520 events in the shard's
test network. A reader of the past then needs neither the judge nor its lock, and a copy in another shard can start at any chunk.

**An entry's frames are taken in rounds,** with no process twice in one. Whether a frame has a place turns on whether the one
before decoded, and whether that ended its incarnation. The judge learns both as it decodes, in parallel. Most entries are one round.

**Seals follow from ticks,** as before. So the log needs no new item, and the ledger's promise holds as it is.

## What was rejected

| Option | Why not |
|---|---|
| Put the old judge behind `core.Engine` | It would have to stop admitting and sealing. That changes its verdicts, in code that is about to be deleted. |
| One `Apply(Input)` and one `Query`, over tagged unions | It meets the count, and hides the same 105 calls. |
| An interface with all 105 methods | Most have no meaning for the new judge, so most would be stubs. |
| A second machine for the new judge | Batches, eras, splits, budgets and handovers are the same for both, and would be there twice. |
| The shard decodes each frame before the judge does | The judge would then refuse nothing at all. But an earlier study put decoding and labelling at 41% of its time. Only an incarnation's first frame is decoded twice, to date it. |
| Predict a whole entry's results, and correct them afterwards | A malformed or last frame makes every later prediction for its process wrong. Rounds have no such case. |
| The leader proposes each seal as a log item | It needs a proposer and a format, and ticks already make all replicas agree. |
| Read the past through the judge's own pages | Readers would hold the machine's lock while they wait for the disk, which is why `recall.go` exists. |

## Checks

- On one log with a paused process, a checkpoint and a restart, both judges cite the same pairs of intervals, each once.
- On 30 seeds of 40 entries, with resends, skips, restarts, `last` and frames cut short, both give each frame the same result.
- A replica that restarts 80 times, through changes of rules, expiry and forgetting, ends with the same checkpoint as one that never does.
- Twelve generated logs with splits, copies, retirements and changes of rules give two replicas the same checkpoints.
- Real nodes go through a power cut, a backup and a split, and give the old judge's 2,334 violations with the same certainty.

`verify` ran once in each of these forms, at 6,000 changes a second, on four cores of a busy machine.

| Cluster | Faults | Result |
|---|---|---|
| One shard, seed 1, 30 s | 9, of any kind | P5 broken 3 times: senders with true offsets were `skew` beside healthy towers, while another tower's clock drifted. The rest held. |
| Three shards, seed 2, 25 s, before the ferry heard of `Wants` | 2 | P3 broken 306 times, for relays that nobody copied |
| The same, after | 7, of any kind | P5 broken 33 times, for the same pairs as on one shard. The rest held. |
| Two shards on four nodes, seed 3, 30 s | 5: power loss, a wiped disk, a crashed sender, dead members | All that was tested held |
| Three nodes that grow to five, seed 4, 25 s | A split while two nodes fail, and a kill | All that was tested held |

## What this showed

- The verdict log dropped `Reported`, so a cluster would have called such a verdict `declared`.
- A dead process that a rule lists must be sealed again each second, or its predicates stop. Each seal took a page.
- The engine keeps 5 s of events before anything undecided, and merges old pages across the shard's marks. So expiry asks it to
  let go a second further each time that it is blocked. By that margin, a budget must hold well over 5 s of events.
- When a listed member ends with `last`, the spans of its last second are published only once `max_silence` has passed.

## What is left

The log is applied through 15 methods, and 12 more look up senders. But 69 of the old judge's methods are still called elsewhere in
the shard, nearly all by readers, and those calls do nothing on the new judge. So it is not the default.

| On the new judge | Needs |
|---|---|
| Reads by time, reports, and most of `status` and `explain` | A reader over `ReadPage`, and each predicate's standing in `Progress` |
| A copy that starts midway; contests, rolls and losses between shards | A page that begins from another shard's memo |
| Stragglers, and crowded shards | Their part of expiry |
| A handover | A reader of the old checkpoint's senders |
