# Flushing in step, and a steadier pacer

Nodes now [take turns](taking-turns.md), and the [pacer](pacer.md) has changed again.

## The problem

Over loopback the p99 was 35 to 47 ms, with a median under 21. Two things made the tail.

- Each of three nodes proposed its share of a flush, and the detector ran after each. A pair whose processes used different nodes ran twice, and a walk that lacked a relay was made again.
- The pacer changed the flush interval about once a second. The p99 follows the longest interval in use, not the usual one.

## What was done

1. Senders flush at the same instants of the cluster's time, and number their flushes. An entry says which flush it completes for its node,
   and the detector waits for the last node's share. A node that never brings one is waited for only until the next flush, or the second tick.
2. Replies go out after a burst and its commit, and followers infer commits.
3. The pacer has one signal, the *strain*: how long frames queue, against the interval. It leaves an interval at a strain of 1, and takes up a shorter one only if it foresees under 0.6.
   One that fails within 10 s is barred for a minute. The proposer no longer pauses when the judge lags, since that was a second controller on the same signal.

## What they gained

p99 in ms, on a quiet 32-core machine, 10 to 12 s a run. The two builds of a row took turns.

| | Before | After |
|---|---|---|
| 1 and 2, with the [cheaper judge](instructions.md) and [verdicts](verdict-path.md): loopback | 47, 39, 35 | 36, 36, 33 |
| The same, `--network` | 79, 74, 71 | 56, 58, 51 |
| 3: loopback | 42, 35, 33 | 28, 27, 28 |
| 3: `--network` | 64, 65, 53 | 47, 49, 46 |

The first two rows do not separate their four changes. The last two include one to the benchmark: its referee took every core for 4 to 30 ms each round, which delayed the towers' flushes.

The steadier pacer often settles on a *longer* interval: a frame's first event waited 9 to 10 ms for its flush, against 7 to 10. The median hardly moved, and the tail fell by a fifth.

## Between machines

We logged each burst, commit and apply on three 4-core virtual machines, at the full load and a flush of 20 ms. The same entry took 2.0 ms on one node and 5.6 and 6.5 on the others, so hosts matter more than any change below.

| Stage on the slower nodes | p50 ms | p99 ms |
|---|---|---|
| A node's 200 frames arrive, through the load machine's one tunnel | 4.2 | 10 |
| From the first share's commit to the last's, in the spells that we read | 4 to 8 | |
| Decoding a share | 1.1 | 2.9 to 3.9 |
| Judging the flush | 5.6 to 6.5 | 13 to 16 |

The log showed one plain waste. The leader's tick is woken by its own share, so it often fell between the shares and ended the wait. Three in ten of the detector's runs were such, and took 1.5 ms each.
The wait now outlasts one tick. That gain is too small to see in the p99 on those machines.

The rest of the tail was looked for in runs of 8 to 10 s, by turns. The hosts' noise spoiled half of them: identical runs gave 57 and 724 ms.

| Option | p99 in ms, with and without | Kept |
|---|---|---|
| Hold no frame for a second measurement. This is unsound, and only shows what holding costs: 1 to 5% of frames wait a flush. | 58; 57 to 82 | No |
| [Answer a late frame at once, and have its sender flush again](../../experiments/measure-again) | At 20 ms: 59, 168; 57, 82. At 30 ms: 83, 65; 87, 67. | No |
| Spread the senders over 40% of the interval, so that the burst queues less | 74, with a median 8 ms worse | No |
| A fixed interval of 10 or 15 ms | Seconds behind, in four runs of four | No |

We had expected the held frames to set the p99, and a quick release to save a flush. It did not show. The slower nodes' detectors are busy about 70% of the time, so any stall takes three times its length to work off.
The pacer then takes the stall for overload, and may keep 30 ms for a minute. **The limit is the judge's cost on a slow host,** about 0.9 µs of CPU an event.

### How much the machines matter

`tidewell` at the full load, with p99 in ms. A column is three sets of machines, and NATS's figure on each is in brackets.

| d22fbe6, 60 s | d22fbe6 again, 25 s | 7f3e259 on those sets, 30 s | f8e0fd8 on new sets, 60 s | e16924c on new sets, 60 s |
|---|---|---|---|---|
| 110 (57) | 290 | 3,103 | No result (124) | 175 (75) |
| 79 (52) | 48 | 678 | Over 10 s, with 1.07M missed (95) | 134 (88) |
| 6,873 (78) | 5,075 | Over 10 s, with 757,000 missed | 459 (72) | 184 (67) |

With each node killed or frozen in turn, d22fbe6's worst verdict on its two good sets took 208 and 187 ms, and 352 and 350.

The fourth column made us suspect [judging on](../measurements/recovery.md#judging-on-behind-a-candidate), which was new. In runs of 12 s by turns on those machines, it was worse than stopping in five pairs of six: 3,529 against 365, 2,482 against 842,
2,314 against 403, 174 against 112, 1,190 against 891, and one tie. The towers stalled in many of those runs, and d22fbe6 fell 2 s behind on one set too. On one core it doubled the allocations, and its time was within the noise.
So a pair now judges on only after a wait of 1 s. The last column is on other machines, and **does not show what that gained.** The hub's recovery was not measured again.

On a slow node, a fifth of the applying goroutine's time goes to writing verdicts into the log, after the other cores have stopped. Overlapping the two should gain about 12%, and was not built.

## What is left

The aims are 15 and 30 ms. Over loopback a flush takes about 9 ms, and saving it about 6. A shorter interval needs less work for each frame: at 1.4 cores of 2, the pacer has no room for one.
