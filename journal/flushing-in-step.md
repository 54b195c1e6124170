# Flushing in step, and a steadier pacer

## The problem

Over loopback the p99 was 35 to 47 ms, with a median under 21. Two things made the tail.

- Each of three nodes proposed its share of a flush, and the detector ran after each. A pair whose processes used different nodes ran twice, and a walk that lacked a relay was made again.
- The pacer changed the flush interval about once a second. The p99 follows the longest interval in use, not the usual one.

## What was done

1. Senders flush at the same instants of the cluster's time, and number their flushes. An entry says which flush it completes for its node,
   and the detector waits for the last node's share. A node that never brings one is waited for only until the next flush or tick.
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

## What is left

The aims are 15 and 30 ms. Over loopback a flush takes about 9 ms, and saving it about 6. A shorter interval needs less work for each frame: at 1.4 cores of 2, the pacer has no room for one.
