# Violations counted as missed at the start of a run

The sign is now reproduced, and [its cause](#the-cause) was an uncertain span that the referee misplaced. The judge [no longer gives that span](#a-guess-is-one-sign). The earlier sections are as they were written.

Between machines, `skewmon bench --cluster A,B,C --ramp --warmup 10s` once counted 8 missed violations beside 2.3 million alarms,
with nothing wrong or uncertain. That run alone began about 2 s after three fresh nodes, which took 2.5 s to form their cluster.
It said "behind 5055 ms" at 5 s and "8 missed" at 10 s, and missed no more, also through three later faults. A verdict is awaited
for 10 s, so all eight began in about the first half second of the load, and the oldest with its first changes.
Neither their details nor the cluster's verdicts were kept. **The cause is unknown, and a fault in the product is not excluded.**

## What was tried

All runs had three fresh nodes on one busy machine, and used `--cluster`. An offset is a shift of the bench's wall time
against the nodes', as between machines, made in a trial build by adding to `epochUnix` in the towers' package.

| Runs at once | Towers | Start after | Varied | Runs with misses |
|---|---|---|---|---|
| 6 | 30 | 0 to 4 s | `--ramp`, `--network`, `--delay 2ms` | 0 |
| 4 | 600, at `--rate 200` | 2 s | `--network`; offsets of 0, 22, -22 and -200 ms | 0 |
| 12 | 30, at `--rate 200` | 2 s | `--network`; offsets of 0, 22 and -22 ms; delays of 2 to 300 ms, or `--channels 2` | 7 |
| 4 | 30, at `--rate 200` | 2 s | the three settings that had misses at 22 ms | 0 |

Twelve clusters overloaded their six cores. In the five of those runs that were examined the median delay was 8 to 10 s, unlike
in the run between machines. In four of them 16 misses were looked up, and each was cited in the cluster's log, which points
to lateness. The fifth's log could not be read in time.

## What seems not to be the cause

- A subscriber that connects after the load began. The bench waits until the cluster has shards, and starts its towers
  only when every subscriber has had its first line. This is from reading the code.
- A start while the cluster forms, or an offset, by itself: 19 runs missed nothing. They are too few to exclude a rare race.

Five later runs of 100 towers began 0.1 to 2 s after nodes that were 22 ms fast. They missed none of 1,891 violations.
Seven more, of 30 towers under `--network`, began with the cluster, whose nodes took each other for other machines and were 22 ms slow, or 22 or 200 ms fast. They missed none of 13,521.

## One lead

With `--cluster`, the referee learns the cluster's offset from unfolded violations (`referee/labels.go`), and takes it to be 0
until the first. An uncertain span or a fold that comes before that is misplaced by the whole offset. If that is over 5 ms,
the violations in it can count as missed and not as uncertain, and uncertain time in the warm-up is not reported. That would fit
every symptom. But in the four runs with 600 towers the first verdict was an unfolded violation. The remedy would be to hold
such spans until the offset is known, with care for a run that has only folds. It is now made, with a wait of at most 3 s: see `TestASpanBeforeTheFirstViolationIsPlacedByIt`.

The flaw itself is real. In the scene of `TestSpansAreReadOnARemoteClustersOwnTime`, with an offset of 22 ms, a correct span after
the first violation gives 0 missed and 1 uncertain. One before it gives 1 missed, 0 wrong and 0 uncertain.

If it happens again, keep the `--json` result, which names the first missed pairs and their seqs, and the output of
`skewmon watch --status all --no-follow` for those towers.

## Again, on nine nodes

Two of three runs of `scale` on nine nodes and seven load machines, at 71eb758d with d644cedb, each missed one violation. Both were between two towers' **first states,** seq 1 of each, in the first instant of the load, and in no uncertain span.
Neither pair was on the first load machine, by which the others steer their clocks. The runs of earlier builds that kept up missed none. The clusters' verdicts were not kept.

A first event has received nothing, so no walk or question can have refuted them. Ten short runs on one machine, with 8 to 16 channels and so some hundreds of such pairs, missed none:
on one and three shards, with delays of up to 100 ms, and with three load processes. **The cause is still unknown.** The next run between machines should use `--channels 16 --rate 200`, and keep the nodes' folders.

A run of `tidewell` on that morning's main, which still copied relays, missed a pair of first states too. So neither asking nor that day's other changes began it. All three were on one set of machines.

## The cause

It takes two things at once:

- The cluster's time is over 5 ms **behind** the towers' clocks. All towers follow the first load machine, so that is a property of a set of machines.
- A first frame has wide bounds and no estimate, because the first trips of its connection were slow.

These two frames are from a run with nodes 22 ms slow. Both states were channel 61, and they overlapped.

| Process | Bounds, ms | Estimate | The judge's estimate and record |
|---|---|---|---|
| tower-151 | 22.3 to 24.4 | 23.4 | 23.4 |
| tower-186 | 6.9 to 21.6 | None | 6.9: zero, kept within the bounds |

The estimates differ by over epsilon, and so do the records. By [the model](../decisions/clock-model.md) that is two signs, so the pair was `uncertain` for skew and the violation had no verdict of its own.
The span was the pair's first, and began at tower-186's label: 14 ms after the truth, which its bounds allow. The referee allowed 5 ms, and counted a miss.
**No time was falsely `clear`.** All 11 such misses that were looked up, from three runs, lay just before their pair's first span, which was `uncertain` for skew.
With the nodes ahead, zero is kept to the high end of the bounds. One slow trip out does not move that end, which is why the tries at +22 ms showed nothing.

The verdicts of the runs between machines were not kept, so **for them this is an inference.** It fits: the misses were first states, the nodes' own clocks were up to 16 ms apart, and other load machines counted single violations as uncertain.
The first eight, on the old judge, stay unexplained.

To see it, start three nodes with `--clock offset=-22ms,apart`, and run `bench --cluster` with `--profile scale --towers 300 --rate 20 --channels 8 --warmup 0s --duration 100ms --delay 12ms` on a busy machine.

| Referee | Nodes | Runs | Runs with misses | With "reported before" | With "clipped, but never uncertain" |
|---|---|---|---|---|---|
| Before | 22 ms slow | 6 | 2 (7 and 33) | 3 | 0, but once in a like run |
| After | 22 ms slow | 6 | 0 | 0 | 3 |
| After | 22 ms fast | 6 | 0 | 0 | 0 |

### What changed

- In a pair's first 250 ms, the referee lets an uncertain span start as early as its label would mean if it were a tower's reading (`backdate`). Where the cluster shares the true clock, that is at most half the spread.
- A violation that outlasts skew is cited again, clipped, from the span's end. The referee called that a repeat, and now allows it once.
- A miss now says how far the cluster's time was ahead, and when the pair was first uncertain.

### What was left

The judge is as it was, and it is needlessly unsure: one guess, that a new clock shows the cluster's time, counts as both signs. That lasts until the connection has an estimate, some 125 ms.
If both towers guess alike they are never skewed, but an interval from that time is clipped against the partner's later clock. The citation then lies inside the true interval, and **the referee still calls that wrong.** Neither option was tried:

| Option | Against it |
|---|---|
| A record that no narrow measurement or step has set is no second sign. | It changes the model, and the follower's saved state needs a mark. It is the likely cure: the pair would be doubted, and its violations reported. |
| `Path.estimate` gives a new process the middle of its first trips, however slow. | After one slow trip, a clock that is right would seem apart. |

Wrong guesses: that a subscriber lost a shard's first verdicts, and that a copy began after seq 1. It happens on one shard, and the cluster's own log has no such verdict.

## A guess is one sign

The contract makes time `uncertain` where "two signs of skew agree", and says that "with one sign, violations are still reported". One guess is not two signs.

A measured clock is now `Guessed` until it has an estimate, a narrow measurement or a step of over epsilon. Beside such a clock, estimates that differ are a reason for doubt.
They count towards skew only if the two ranges lie over epsilon apart, so that any other guess would differ too. The follower saves one more flag, `placed`. State without it opens as a guess, until the next estimate.

| Option | Outcome |
|---|---|
| A guessed record is no second sign (the first above) | Not tried. On a far path no measurement is ever narrow, so a real step beside such a partner would never be skew. A guess and a drag would also still be two signs. |
| No clock without an estimate seems apart | Not tried. It needs no flag, but forgets what is known of a clock in each backlog and failover. |
| **A guess does not seem apart, unless its whole range does** | Taken. `guess_test.go` has two stories that fail without it, and three that must stay skew. |

The recipe above, with nodes 22 ms slow, on a busy machine:

| Judge | Referee | Runs | Missed | Runs with "clipped, but never uncertain" | True violations in uncertain spans | Skew spans of over 1 ms |
|---|---|---|---|---|---|---|
| Before | With `backdate` | 6 | 0 | 3 | 26 of 45,131 | 647 |
| After | Without | 12 | 0 | 0 | 4 of 89,328 | 15 |

Those 15 were at most 6 ms long, and were not traced. Near misses in doubted time still give spans of 1 ns, some hundreds in a run.
**One guess remained:** once a clock has an estimate but only wide bounds, its record is still zero kept within those. That can be the second sign beside an estimate that a lopsided path has moved.
A story later confirmed that. With the cluster's time 23 ms behind, bounds of 7 to 24 ms and an estimate 6 ms too low, two right clocks are `uncertain` for skew. With the cluster's time right, or the estimate, their violation is proven.
That is mended since (`TestARefutedGuessIsNoSecondSignBesideAnEstimate`). The follower saves another flag, `supposed`, until a narrow measurement or a step sets its record.
Such a record is no second sign if its bounds have refuted the guess, and allow the other's record. It is still a reason for doubt. To discount every guessed record would have weakened the sign of a real step, which this does only while the cluster's time is out.
The 15 live spans were not traced to it, and the recipe was not run again.

Six written stories give bounds and never an estimate, so their clocks are guessed throughout. They keep their events, and have new answers by the sentence above.

| File in `scenario/testdata` | Stories | New answer |
|---|---|---|
| `differences/counts.txt`, `differences/pairs.txt` | 3 | Violations between clocks that agree are reported. They were hidden as skew, against the stories' own titles. |
| `differences/counts.txt` | 1 | A clock that was stepped right leaves no skew beside its partners' violations. |
| `clocks/pairs.txt` | 1 | Once the clock is right, its bounds make the time `clear`. |
| `clocks/counts.txt` | 1 | Two clocks are truly 15 ms apart, but their bounds allow them to be equal. Their violations are reported, and proven only by those bounds. |

### A second reading of the referee's two allowances

| Allowance | Ruling |
|---|---|
| `backdate` | **Removed,** with its test. It excused exactly the span that the judge should not have given, and would hide that fault's return. |
| A violation may be cited again at a skew span's end | **Stands.** The contract says that "a violation that outlasts the window is reported at the window's end". It is allowed once, only clipped, and only at that very instant, and each other check of the verdict still applies. |
