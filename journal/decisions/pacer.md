# A pacer that finds its interval soon

## The problem

With a fixed flush of 12 ms, `tidewell` had a median of 19 to 22 ms. Left to itself, the pacer spent most of a `failover` run at 20 to 40 ms. We logged each of its windows.

| Seen | Cause | Change |
|---|---|---|
| As the load began it went *down* to 3 ms, and fell 300 ms behind. | Quiet windows from before the load counted as room. | They are dropped, and a new load's first windows each count alone. |
| It took five windows to get from there to 40 ms. | Only a backlog of 200 ms could double the interval. | Two windows with a queue and no spare time double it, or raise it to the queue's length. |
| Each step back took 2 s, and one bad trial barred a step for a minute. | One rule for all steps | An interval that was only a guess is left after three windows, by up to half. A bar lasts 4 s, then 16, then 60. |
| It stayed at 40 ms, with a queue of 4 ms. | It took half or all of the work to go with the frames. The detector was busy 0.45 of the time at 40 ms, and 0.50 at 20. | A frame counts as 16 events. Idle and loaded windows gave 10 to 20. |
| At 10 ms the cores were 80% full. | It saw only the detector. | It also takes the program's CPU time. |
| Half a second of slowness, with a queue of 8 ms, moved it from 20 to 30 ms for 4 s. | Being busy was enough. | The queue must also be longer than the interval, or the strain last 2 s. |

With no ramp, `tidewell` now reached 15 ms about 2 s after the load began, and stayed there. The old pacer was still at 40 ms after 3 s. Each is one run, and the changes were not timed one by one.
**`--network` with no ramp is not solved.** Its first backlog took 3 to 6 s to judge even at 40 ms, on a busy host.

## A mean in place of nineteen windows in twenty

With `--network` it again stayed at 40 ms, for 9 s of a run of 14, with the cores 60% busy and a queue of 9 ms. A step down needed a good forecast from 19 windows of 20, on each of three nodes.
A checkpoint comes every 1.5 s and a collection every 2.5, so some node nearly always had two busy windows. No interval spares those. The forecast is now made from the mean of the twenty.
In a model with a busy fifth of each second, it ends at 20 ms where it stayed at 40. The test of a noisy machine still finds no hunting.

We had also read "40 ms" off the `flush` stage in runs that were at 30. That stage includes the burst and the probe, about 12 ms. The benchmark now reports the interval itself.
[Fixed intervals](../measurements/waits-of-a-burst.md#is-the-interval-right) show that 30 ms was the right choice at that cost of judging.

The price is more trials. Three runs in eight on the network then took up 20 ms and left it, or reached it only while they were timed. Their p99 was 82 to 99 ms, against 85 to 93 for those that stayed at 30, and 75 for one that kept 20.

## A slow spell on one machine

[Between machines](../measurements/between-machines.md), a host slows one node for seconds at a time. We logged the windows there, and found two faults.

| Seen | Change |
|---|---|
| One node's queue reached 35 ms, while the others had 8. All went from 15 to 40 ms, and took 4 s to come back. That spell made most of the run's slowest 2%. | A full node takes the interval at which its queue is no strain, and at least the next. Only a new load or a backlog of 200 ms doubles it. |
| All stayed at 40 ms for 13 s, with two judges busy a third of the time, and the third about half. We infer a bar of 16 s, after several intervals had failed once each. | A bar grows only if the same interval fails again. |

Both are shown on the tests' models. Such spells cannot be repeated on those machines, so neither was timed alone.

**The slowest replica still sets the interval.** Two of three would do for verdicts, but the third would then fall behind for good, and with it its readers, and the cluster would lose its spare judge.

## What failed

- **Taking a step only if the interval and the foreseen queue add up to less.** From 30 to 20 ms that allows 1.69 of two cores, and the limit on strain 1.72. So the pacer already came close to the least delay by its own model.
- **Steps of 6, 8, 12 and 25 ms.** On the test's noisy machine it hunted among three of them. Near the best interval p99 is flat anyway: 10 and 15 ms gave [the same](taking-turns.md#how-it-was-measured).
- **Quick single steps at any time.** A lull of 0.3 s then began a trial, and 18% of the time was spent on the other step.
- **Starting a new load at an interval that is surely easy.** The gap between leaving and taking up a step then kept it there.
