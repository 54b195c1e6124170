# Nodes take turns to have their clients flush

This reverses the first half of [flushing in step](flushing-in-step.md).

## The problem

We logged every burst, proposal, sync, commit and apply on three 2-core nodes. With all 600 towers in step at 12 ms, the stages of a flush ran one after another, and each waited for its slowest part.

| Median, ms | In step, 600 towers at 12 ms | Taking turns, 600 at 15 ms, a later build |
|---|---|---|
| Reading a node's burst, paced by the senders' own cores | 2.7 | 1.6 |
| Commit of a follower's entry | 1.5 | 1.0 |
| Adding frames | 2.3, for three shares | 0.6, for one |
| Judging | 2.0 | 1.3 |

The design was also unstable. On a slow host, stragglers and clients that had fallen out of step ended the wait early. Entries rose from 344 to 620 a second, and the detector's runs from 95 to 320, just when there was least time.

An event waits for its own flush and its neighbour's. Both come within one interval whatever their phases, so staggering lengthens the median wait, but not the longest.

## How it was measured

The host's speed changed twofold within seconds. Whole runs could not tell the designs apart: the first three of each, near saturation, gave a p99 of 42 to 50 ms in step and 70 to 78 taking turns, and we nearly gave up.
So variants were switched every 500 ms within one run, on all nodes at once, and each violation counted for the spell in which it began.

| `tidewell`, before pairs could sleep | p99 of each spell, ms | Cores |
|---|---|---|
| In step, 15 ms | 28 31 31 33 33 50 248 396 | 1.29 |
| **Taking turns, 15 ms** | **23 24 25 26 29 29** 178 390 | 1.41 |
| In step, 10 ms | 28 28 29 31 32 33 87 283 | 1.44 |
| **Taking turns, 10 ms** | **19 21 25 27 28 28** 44 330 | 1.54 |

The last two spells of each row fell in one slow period of the host. Other profiles were run in turn on a 32-core machine, for 4 s each, before the [pacer](pacer.md) was mended:

| p99, ms | In step (d5632549) | Taking turns (aee9c136) |
|---|---|---|
| `tidewell --network` | 138\*, 88, 74 | 109\*, 84, 120\* |
| `uneven --network` | 161\*, 90, 86 | 95\*, 74, 97\* |
| `peak`, 4M/s | 1,167\*, 103, 96 | 159\*, 89, 398\* |
| `churn` | 134\*, 157, 116 | 77\*, 115, 299\* |

\* The host kept the machine's cores waiting for 18 s or more of that round. These runs show no profile that suffers, and little else.

**It costs about 0.1 core,** since a flush takes six Raft rounds, not three. It also removes state from the shard. The other design is in [experiments/in-step](../../experiments/in-step).

A phase for each node keeps one burst and one entry a node. Phases for each client would multiply the rounds. The phase has a field of its own, since clients use a reply's wall time for more than flushing.
Older SDKs therefore stay in step, and their shares are judged one by one.

## What a frame and a round cost

At 5 ms, with about one change a frame:

| Work | Share of 1.7 cores | Each | Of which the kernel's |
|---|---|---|---|
| Reading a batch, measuring its clock, adding it to an entry | 19% | 8 µs | 3.5 |
| A reply | 10% | 17 µs | 15, half of it the client's side of loopback |
| A Raft round: sync, messages, steps and waking threads | 16% | 500 µs | Most |
| Entry headers, ledger and history index | 8% | 1.1 µs a frame | |

So with a connection for each tower, the floor at 5 ms is about 0.3 core for sockets and 0.2 for rounds. No one function of ours was over 1.5%. Only shared connections or fewer rounds would go much lower.

| Tried on the rounds | Result | Kept |
|---|---|---|
| No notice of a commit that the follower infers | One packet in four. Not timed alone. | Yes |
| Writing to a peer on the sender's goroutine, with a reader that blocks in the kernel, so that the runtime's monitor thread (5% of a lightly loaded node) backs off | 1.57 against 1.54 cores; a typical p99 of 38 against 27 ms | No |
| Verdicts wait for the next entry of frames, and share its sync | 1.25 against 1.33 cores, and a median 1.2 ms worse, in one run each | No |
| The detector on one of the two cores | 0.06 to 0.2 core less, but it falls behind sooner | No |

| Tried on the bursts, switched within a run | Typical p99, ms | Kept |
|---|---|---|
| Two spare threads at a 20 ms flush, `--network` with 400 towers | 55 against 56. At full load, cues were 4 to 6 ms late at p99, not 10 to 12. | Yes |
| The same at 30 ms, `peak` at 3.6M/s | 45 to 53 against 42 to 45 in the best three spells | No |
| Ending a burst after 3 ms, `--network` | 54 against 55, for 0.07 core more | No |
| Reading the sockets every 400 µs, not 100 | 56 against 55 | No |
| Replies every 40 ms, not 30 | 33 against 28, at the same CPU | No |

The detector is now half of a node's CPU over loopback, and two thirds on an overloaded `--network`. Sockets, replies, log and links are about a quarter over loopback.
