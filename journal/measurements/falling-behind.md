# Why the full load fell behind on a slow network

Several runs of `skewmon bench --profile tidewell --network` fell seconds behind once there were [cues](../decisions/closing-measurement.md). We suspected that the [pacer](../decisions/pacer.md) overlooked their cost, and kept too short an interval.
That was a fault, but not the main cause. **On a busy host, two cores a node are barely enough for this load at any interval.** That is not solved.

All runs had 12 cores of a 32-core virtual machine whose load average was 30 to 110. They measured 4 to 8 s each, and the same build varied fivefold. No verdict was missed or wrong.

## What the pacer's windows showed

| Question | Seen |
|---|---|
| Is the interval too short while the cluster is behind? | No. With no ramp it reached 40 ms within 0.4 s, and stayed there. The cores were still 80 to 90% full. |
| Does it keep up without cues? | No. p99 was 1.9 s against 6.0 with them, and 1.1 against 3.3. |
| Does a build from before cues keep up? | No. In alternating runs with no ramp its p99 was 3.7, 2.4, 3.4 s, against 0.8, 2.3, 2.1 now. With a ramp it was 3.2, 2.3, 3.1, against 0.6, 0.2, 0.2. |
| Does the pacer see what cues cost? | It sees their CPU time, but took most of that to go with the events. So it foresaw 17% more work at 20 ms than at 40. In one ramp it went down to 20, and had a queue of 90 ms at the full load. |
| What does a flush cost? | With next to no events, cued flushes filled 26 to 35% of the cores at 40 ms, and 55 to 70% at 20. The whole load took about 60% at 40 ms, when it was current. A cued frame is thus worth some 70 events, where the pacer counted 16. Some of that is an idle node's spinning. |
| What makes a backlog last? | The judge, more than the packets. Matching took 26% of the nodes' time, with 16% in causal walks, and all replies 5%. |
| Where does it wait? | Mostly in the senders, whose windows are full. It shows as a long `flush` stage, while the node's own queue is only 30 to 200 ms. |
| What does a stop of 300 ms do? | In the one run that we traced, the node's clients left for the other two, and were back after 2 s. The queue was short again after 3 s. |

## What we tried

**A cue counts as 32 events in the pacer's forecast.** We kept this. It then foresees 38% more work at 20 ms than at 40. In `TestPacerForeseesWhatCuesCostAtAShorterInterval`, which has the costs above,
the old pacer spent a tenth of its time on an interval that filled the node, and the new one none. Live runs were too noisy to show a gain. Paths without cues are paced as before.

**No cues from a node that is full at 40 ms** ([patch](../../experiments/shedding-cues)). Such a node went on cueing clients whose windows were full, and sent two to four replies for each frame.
Both columns are three alternating runs, and the second also counts cues.

| | Before | With no cues while full |
|---|---|---|
| No ramp: p99, s | 4.3, 0.8, 4.0 | 1.5, 2.0, 2.4 |
| Median bounds, ms | 3.7, 3.6, 3.8 | 4.1, 4.0, 3.8 |
| A ramp, and one node stopped for 300 ms: p99, s | 2.2, 3.7, 2.0 | 3.4, 3.6, 0.2 |
| Median bounds, ms | 3.7, 3.8, 3.7 | 3.9, 3.8, 3.6 |

Fewer replies are fewer measurements: the bounds' p99 was wider in all six pairs. Wide bounds are what make the judge dear, and the delay gained nothing certain, so we dropped it.

## What is left

- A node that is seconds behind took up to 640 MB, as it did before cues.
- Repeat both trials on a quiet machine.
- A cued client also gets a prompt acknowledgement for an unusually coarse frame, though its next cue would carry that in time.
- A load that starts at once meets the idle interval of 5 ms, and is about 100 ms behind by the time that is 40.
