# The stalls and memory of a large group

## The problem

With [groups as joins](groups-as-joins.md), `churn` had a p99 of over 1 s, grew past 1 GB, and at times failed its own check: some pairs never ended.
I recorded the logs of `churn` and `idle`, and replayed them through one shard with a timer on each entry. That showed each stall by name, on the same input every time.

## The pairs that never ended

The referee was right. A member whose last frame came late is in doubt, and each of its 20,000 pairs is owed a verdict. Such members took turns at 8,192 pairs a second,
however idle the node, so the fifth waited over 10 s. Nothing false was published. Each turn was also one stall of 200 ms or more.

| Option | Outcome |
|---|---|
| A higher fixed rate | Tried before: the stalls made more doubt, and it collapsed. |
| Publish doubt in bulk, like clear spans | Not built. Alerts would have to read the group's blocks, and readers are owed each verdict anyway. |
| Let the rule's account pay, a few hundred pairs a step | Chosen. It needs no pace of its own, and a rule that lags is named like any other. |

Every `pairs` rule now loosens that way, so the tests of small groups run the same code. That alone did not make `churn` steady: one run of three on a busy host still collapsed, with much
doubt, and I did not find its first cause. A last frame that comes late is now [asked for again](ends-and-returns.md), which removes most of that doubt at its source.

## What the stalls were

Counts and sizes are from the replays. Their times swung twofold with the host, so they give only the order of size.

| Stall | Cause | Change | Before | After |
|---|---|---|---|---|
| Expiry | To learn how far back a process is needed, it read old chunks from the log, also of those that had left | Look at the newest events first | 50,000 to 190,000 reads, 240 to 1,000 ms | Under 300 reads, 80 to 120 ms; twice that or more after doubt |
| | It copied forward the last chunk of each process that would be forgotten a step later | Forget after `--retain`; longer steps | 44,000 names kept | 30,000 |
| Checkpoint | Page faults in a fresh buffer of 25 to 40 MB, and a write barrier for each integer | Use the last buffer again; a varint with no branch | 170 to 400 ms | 85 to 130 ms |
| | It followed the expiry at once | It waits up to 400 ms | One stall | Two |
| A round | It sorted all 80,000 envelopes if any two clocks clashed, and all raised pairs | A tree of those that clash; a bit for each pair; prefetching | 60 to 300 ms | 40 to 110 ms |
| A member that joins late | It looked up everyone who had left since, so a backlog fed itself | Only those that may lack a guest | 5% of applying | Out of the profile |

I first blamed the tail on frames that are held for their next heartbeat. Those are 0.05% of all, and make only the maximum.

## Memory of `idle`

A `Clock` for each heartbeat was the suspect, but the larger part was a second chunk. All processes began together, so all changed chunks in the same second, and the old ones stayed 2.5 s and then became spares.

| Change | Live heap of the replay |
|---|---|
| Before, with about 120 MB for the pairs that end the run | 1,005 MB |
| A topology's quiet process sheds its old chunk, and clocks grow by a quarter. The run's end is left out from here on. | 680 MB |
| The verdict log's tail is bounded in bytes. It held 32 blocks of 3 MB. | 581 MB |
| The checkpoint's buffer is kept | 626 MB |

A pattern's members keep their old chunk, since loosening would read a quarter of them back.

## Results

Three nodes of two cores, on a quiet machine of 32 that ran both profiles at once. One run before, and three after, which include the asking for late last frames.

| | Before | After | Target |
|---|---|---|---|
| `churn`, p50 | 39 ms | 7 ms | |
| `churn`, p99 | 1,430 ms | 152, 187, 190 ms | 100 ms |
| `churn`, memory by thirds | 820, 1,244, 1,470 MB | 657, 687, 718 MB, in the median run | Flat, 1 GB |
| `churn`, pairs with no verdict in time | 42 | 0 | 0 |
| `idle`, memory | 1,461 MB | 1,003, 1,050, 1,069 MB | 1 GB |
| `idle`, cores | 0.9 to 1.0 | 0.85 to 1.0 | 0.5 |

## A rule that stayed full

A pair cannot dissolve while one of its members waits for a turn, and no turn was given in a full rule. So once enough members had been in doubt together, each waited for the other.

| Option | Outcome |
|---|---|
| Loosen past the limit | Not built. Half way through, a quarter of the square of the members are raised: 100 GB for 20,000. |
| Dissolve such a pair, and keep how far it is published | Not built. It is as many entries, only smaller. |
| Relieve a member whose doubt is over: raise its pairs, except with those that wait and are published less far | Chosen. Their turns raise the rest, from the same place. It takes a reserve of an eighth of the limit. |

That alone jammed when clocks were skewed: members that were relieved fell into doubt again, and their pairs held the reserve. So past the reserve, a round
still relieves the member that is furthest ahead, which adds no pair that must wait.

| Load | Before | After |
|---|---|---|
| 300 random logs of gaps, skew and matches among 20 to 49 members, with room for 130 to 329 pairs | 126 still full 90 s after the trouble | None, and the verdicts of a rule with room |
| 3,500 of 5,000 members have a gap at once, at the real limit. They are owed 11,373,250 verdicts. | 3.3 million after 16 rounds, and still full | All after 21 rounds |

Each round was given all the time that it asked for.

## What is left

- An expiry and a checkpoint still each go over every process at once, and take twice as long while the collector runs. They are `churn`'s tail.
- `churn --network` collapsed in its one run, with 31,000 changes refused and verdicts 20 s late. The host was too busy to simulate the network well. Clocks 4 ms apart with wide bounds may
  put many pairs in doubt, but I did not look into it.
- Half of `idle`'s time is outside the detector: system calls, the ledger and the collector. The rest is mostly cache misses, spread evenly. Its group block lists a million edges each second, in 3 MB.
- A full rule whose members keep falling into doubt may not catch up until that stops. Nothing proves that it cannot use up all four reserves, and then it would stay full.
- One member that crashes keeps the guests of all who leave after it, until `max_silence`.
- `--rule pairs` holds 500,000 changes a second at a p99 of 127 ms. Offered 700,000 it applies 630,000, and offered 1M only 470,000. Filing is one goroutine, at 0.55 µs an event. Under overload
  frames are long, and an alerted pair sweeps to their end, at four times the cost an event. To stop at the match, and leap to the next, is the thing to try.
- `check` is bound by its one goroutine that adds frames, with parsing close behind at 1.8 µs an event. Over HTTP, parsing and applying each take about two fifths of a node.
