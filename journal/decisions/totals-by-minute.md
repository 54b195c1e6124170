# Totals for each minute

## The problem

At the model load the default disk keeps seven minutes. Which pairs clashed most last night could not be asked at all, and for the seven minutes the sum of `overlap_ns`
was 14% low on a radio history, since a violation is published while it is open. The aim was 30 days in 2 GB, any range in under a second, and violated time within 1% of the truth.

## How long a violation lasted

`benchmarks/history/run after` compares each of 1,800 pairs with the true clock, at 1.2M changes a second.

| Estimate | Reported | Least to most | Worst pair |
|---|---|---|---|
| From a violation's `from` to its predicate's next verdict | −6.8% | −54% to +1,437% | 32% |
| The cited `overlap_ns` if its earliest end is closed, and otherwise the above | −0.003% | −30% to +67% | 0.1 to 0.2% |

I expected the first to be unbiased, and a test with silent towers agreed to 1%. But corrected times err by the middles of the bounds, and messages refute the overlaps that this error invents,
while nothing restores those that it hides. That is the likely cause; only the cure was measured.

The least and most need the clock bounds, which verdicts did not have. By epsilon alone a 0.3 ms violation is "0 to 5.3 ms". A violation now stores two margins, mostly a byte each.
They are in its record, and not passed beside it, so that totals can be made again from the log. A violation whose intervals are both open has no bounds for its end, and falls back on epsilon. That is likely much of the +67%.

A fold hides how much of it was violated. Its whole span would be some 50 times too much in a storm of short states, and a rate from the time before it would differ between the totals and a range that begins mid-storm.
It counts as its cited violation, its span goes to the most, and `folded_ns` shows that.

## Layout

| Option | Why not, or why |
|---|---|
| Tables by minute, hour and day | A late verdict, or a file from last year, must rewrite them. Files here only grow. |
| A number for each predicate | That table would have to live for 30 days under churn. |
| **Pages in the order written, in a tree whose nodes have their children's range and sums** | Chosen. A late page only widens its ancestors. A page's list of names is stored once while it stays the same. A row can span many minutes, so a gap of years is three rows. |

`BenchmarkReportOf30Days`: 1,800 pairs take 1,537 MB, and a report on most of it 27 ms from the page cache.

A range's ends are exact while the verdicts are kept. Reading them took 230 ms for 5 s, so two ends of a minute would have taken 5 s.
A second tier of 2 s slots lies beside the verdicts, and leaves at most 2 s at each end. Beyond 16,384 troubled predicates it is not kept, since each then has few verdicts.

Counting took 288 ns a verdict, and 173 ns once a small cache by ID spared the making of its name (`BenchmarkFollow`, before the second tier). I took that for 1 to 2% of a core, but in a node at full load it was 4 to 6% of all its time, mostly in decoding intervals and in cache misses.
Leaving the intervals undecoded, and keeping the newest slot beside the open stretch, together gave 123 ns for 186, and 2.3 to 3.4% of a node. It runs after the verdicts have gone out. Its effect on p99 was not measured by itself.

## Splits, restores and upgrades

Totals are part of the state machine, so failover, a wiped node and a backup need nothing of their own.
A child could start from zero, as the counters of metrics do. But a parent that is restored to before the split judges some of the child's pairs again, and they would count twice.
So both halves keep all pages, and a shard reports the pairs that it owns now. Other predicates stay with the shard that counted them, which each name records.

An upgraded folder could begin its totals at the upgrade. It counts the verdicts that are kept instead, which it must read anyway to learn which violations are open.
Nothing says how far the expired ones reached, so the oldest step is noted as expired too.

## An independent test

Three nodes with three shards, TLS and a read token shared two cores with their load. Six processes logged the true time of each change, about every 20 ms, for 20 s.
The first three rows were run twice, the second time with the change below and with a node killed. The figures are the worse run's.

| Trial | Result |
|---|---|
| Reports on 161 ranges, from 1 ms to all, for 15 pairs | `violated_ns` was never out by over 83 µs, and the least was never too high. The counts were those of the verdicts, read by time and read whole. |
| The most, in those 2,415 lines | **Too low in 22, by at most 29 µs,** all in ranges of 200 ms or less. A cut violation's slack counts at its start, and the range is in corrected time. It is [open](../bugs/bounds-at-a-cut.md). |
| States at 300 instants, half of them within 0.2 ms of a change | None was wrong, and 97% were proven. |
| An export of 696,439 events, with the first node killed after 1 MB | The same lines as without the kill, and as over HTTP |
| A backtest across a restore | The cluster's counts of proven and possible violations for each rule, 11,963 in all |

A backtest exits with 2 if one rule's pattern matches nobody in the range, as for a file, though the cluster runs those same rules.

**The closer estimate had loosened the most.** One margin had come to say two things: that the estimate is of the whole overlap, and that the overlap has a limit.
So a violation with one interval open fell back on epsilon, though it cannot outlast the other, which had closed. Its test's limit had gone from twice the true time to three times, and the figure was 2.17.
A bit of its own now says that the estimate is whole, and the test's limit is 1.5. That costs a byte for a margin of 64 to 128 µs.

It gains little with states of 20 ms, or with `--network`, where the bounds are wider than the states. In three alternating runs on a busy machine `BenchmarkTowers/tidewell` took 384, 448 and 365 ns before, and 326, 351 and 505 after.
Four runs of 60 towers had nothing missed or wrong. Three of them were too crowded to compare delays.
