# Rules over hundreds of processes

Both kinds of group rule read far more events than they needed. Both cures work on arrival, while the events are in the processor's cache.

## An `all` rule: the sieve

In the `paused` profile, the rule over 600 towers had not caught up 12 s after the tower returned. We blamed reading 60 s of history back. Counting each
predicate's time showed that it was worse: the rule fell behind from the first second, with no pause and no loads.

One member that is false rules out a moment only if it has been false for longer than the margin. That margin was the widest bound in the group, plus
625 µs for nodes' labels disagreeing. With towers that change every 500 µs, few lapses are that long, so each leap asked about 55 members and gained half a millisecond.

The margin is needed only between different references and at the ends. On one reference, a lapse from the latest that it can have begun to the earliest
that it can have ended is certain, and such lapses join exactly. So the sieve joins them as they arrive, also while one member is silent.

| Rule | Before | After |
|---|---|---|
| No tower on the lowest 8 of 64 channels | 150 to 600 ms of CPU a second, and never caught up. The others' p99 was 330 to 410 ms, in 1.2 GB. | 1 ms a second. It caught up in 1.0 s after a 20 s pause, in 350 MB. |
| No tower on channel 0, which really holds about once a second | 44 violations were over 10 s late, with the sieve alone | None, and 8 s to catch up on a 12 s pause |

The second rule is dear by its nature: while it holds, every change of any tower begins another witness of 600 intervals. It needed the limit on a crowd's search to apply
on good clocks too, and the end of a rule by which a costly step sat out later ones.

We then timed the second rule alone, with `BenchmarkPausedCrowd`: six seconds to catch up on, with the history in memory.

| | Before | After |
|---|---|---|
| Chunks read back | 14,272 | 6,945 |
| Most in one step | 3,392 | 291 |
| Longest step, on a shared machine | 170 ms | 33 ms |
| Witnesses | 280 | 1,155 |
| Time not searched | 280 ms | 60 ms |
| Time taken | 1.7 s | 1.8 s |

A member found its place by halving, which read up to five chunks to use one, and a step could not end until all 600 had. A member now guesses its place
from its rate, and a step may end between members. An end that bounds did not put after every start was tested against all 600, and is now tested against
only the starts that may follow it. That saving went into searching more, so catching up is no quicker: what is left is mostly short walks, a few thousand for each witness.

Folding would end the uncertain time, and we did not build it. A fold must cite a proven violation if it holds one, which takes the same search.

The sieve uses each process's own order, which test 4 does not: a start with loose bounds cannot come before an earlier start with tight ones. So it may drop a `possible`
witness that provably never coexisted. The oracle found no such case in 400 seeds with the sieve forced on, but small groups do not need it, and keep the plain test.

## A `pairs` rule: the registry

500 processes make 124,750 pairs, and each pair read both its processes' events. Taking turns kept that to a core, at the price of a second's delay.

| Option | At 100,000 changes a second |
|---|---|
| Wake each pair for each frame | Over 10 s behind |
| Take turns | p50 508 ms, p99 1,017 ms, 1.4 cores |
| Use an index only to wake the pairs that match | Not built. It cures the delay and not the cost. |
| An index that also lets the others leap | p50 11 ms, p99 86 to 108 ms, 0.8 cores. The tail is the checkpoint of 124,750 cursors; p99 was 21 ms before the first. |

A leap needs three facts without reading an event: no interval of a meeting class was near, nothing odd happened, and the clocks agreed. The registry gives the
first, and each process's guest sums up the others. Where any is in doubt, the pair sweeps as before. So the registry can cost time, and must never change a verdict.
[The review](../measurements/review.md) found one way in which it did.

At 1M changes a second it still collapses. We first blamed false alerts from intervals that were filed before their end was known, and fixed that. It
made no difference: filing is one goroutine and a cache miss or more for each interval, a quarter of the node's CPU by itself.

### One ring

Each class had its own list, in a map. All closed intervals now go in one ring, chained by class, and a table gives each class's latest end, so most looks read one line.
At 1M changes a second the whole detector went from 1,685 to 714 ns an interval. We expected the cluster to hold that load now, and on a contended host it did not, in two runs.
We blamed frames that come a millisecond late, each of which spoiled its guest's summary of clocks for up to 3 s. That was [the least of three causes](#guests-that-are-far-apart).

A process with no bounds whose clock leapt hours ahead used to leave its intervals on the shelves. Dropping them made all the others unsure until that time.
An interval that ends 2 s ahead of nearly every guest is now not kept, and only its own process is unsure.

### Guests that are far apart

Counting why pairs did not leap showed that the collapse began before any clock was poor. Starting 124,750 pairs takes about a second. A node that is behind then gets
frames of up to half a second each, so its guests are far apart in time. Three costs grew with that distance, and each put the node further behind.

| Cause | Seen in a second | Cure |
|---|---|---|
| The ring kept a third of a second before the newest interval. A later guest was unsure, and woke all its pairs at each frame. | Up to 780,000 runs that could not leap | Keep an interval until the running guests have passed it, for up to 2 s. |
| A look went back through all later intervals of its class, one cache miss after another. | 300 to 860 ms of filing, on the one goroutine that applies the log | Fetch 32 events' chains together. A large registry also chains by slices of 34 ms. |
| One poor clock stopped its guest's leaps for up to 3 s. | 15,000 to 100,000 runs that could not leap | Sum up clocks by quarter seconds. A pair leaps up to a poor one, and on from it or from an alert. |

Fetching together was not enough: with guests seconds apart, filing still took half of the applying goroutine. Sums of a sixteenth of a second made leaps dear, at 8% of the node's CPU.

These runs alternated, on 12 cores of a host whose other 20 were overloaded. Delays are p50 / p99, in ms. From 500,000 changes a second on, the generator was itself 0.2 to 1.2 s late at p99.

| | Before | After |
|---|---|---|
| `BenchmarkTowers/backlog` (frames of 330 ms), ns an interval | 4,178; 4,340; 4,521 | 821; 794; 877 |
| `BenchmarkTowers/clique` (frames of 10 ms) | 954; 1,085; 991 | 1,261; 948; 1,193 |
| 100,000 changes a second | 9 / 177; 17 / 216 | 11 / 57; 12 / 98 |
| 500,000 | 13,066 / 15,409; 10,445 / 12,648; 15,180 / 24,609; 8,970 / 12,329 | 7,553 / 10,175; 34 / 572; 1,359 / 3,203; 44 / 585 |
| Violations over 10 s late, in those runs | 169,237; 53,583; 298,809; 16,442 | 5; 0; 0; 0 |
| 1M | 20,857 / 38,306; 15,753 / 37,650; 17,220 / 38,765 | 24,150 / 39,387; 15,155 / 34,341; 15,417 / 23,347 |
| `tidewell`, which has no registry | 17 / 75; 14 / 61; 18 / 154 | 13 / 30; 13 / 35; 15 / 56 |

Two earlier pairs of runs at 500,000 gave 43 / 770 and 10,052 / 18,235 before, and 41 / 1,778 and 256 / 1,608 after.

So the cliff has moved, and is still there. On that host the applying goroutine was 82% busy at 500,000, and 1M was beyond it. We have no runs on a quiet host. What is left:

- After a few seconds of backlog, bounds are milliseconds wide. More intervals then match, and walks of messages took up to 23% of the CPU.
- Guests more than 2 s apart are unsure, as before.
- A checkpoint holds the ring as well as the cursors. With prompt frames it fell from 13.4 to 8.8 MB. While a node is behind, the ring can hold 2M intervals, a
  checkpoint took up to 300 ms, and the node used up to 370 MB more than before.

`TestARegistryChangesNoVerdict -seeds 40` fails on one log of 1,880, `changes/reported/313`, and so does the code from before this work. Without a registry, `SetRules` puts off
the last of fifteen changes from 5,863 ms to just after 6,367 ms, the time of an earlier change that is still pending. With one it does not, so a clear span is split. [That is now fixed](late-arrivals.md#a-change-that-was-put-off).

### On a quiet machine

Profiles showed no single cause, but 7% went on classifying states. The table of small states took two bytes, and channels above 8,191 need three. It now takes five.
Its first index was a hash, which spread 4,096 channels over as many cache lines; the second keeps near numbers together.

| Three alternate runs, p99 ms | Before | After |
|---|---|---|
| 500,000 changes a second | 323, 102, 94 | 127, 68, 181 |
| 1M | Over 10,000; 2,695; 3,080 | 158; 1,297; 2,015 |

A leap then searched keys in place of points, which took it from 10% of the detector to 6%. Letting a pair doze straight after a leap, without reading its last events, showed no gain and was dropped.
What is left is about 200,000 runs of a pair each second at 3 µs, and filing, which is a third of the time and on one goroutine.
