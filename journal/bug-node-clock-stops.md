# Open: bounds miss when a running node's clock has just stopped

An independent test gave three nodes `--clock apart,freeze=...`, for 3, 12 and 40 ms at different times. That stops a node's clocks while it goes on answering.
Of 220,000 events, some then had bounds that put them in the wrong order, by up to 1.9 ms. None of 804 proofs was false, but the states were only about 2 ms apart at the closest.

One sender was cut off just as its node's clock stood still, and its bound on that clock was wrong for the whole 2.5 s. The likely cause is that a node takes a new name for its clock at the first probe that shows a loss.
That suits a pause, which is over by then. Here the clock goes on standing under the new name, while senders take it to run.

| 300 simulated stops of 10 to 40 ms | Runs with a wrong order | In ddd3f41 |
|---|---|---|
| The node runs on, and its replies take 15 ms | 283, by up to 10.8 ms | 292 |
| The node runs on, and senders are cut off meanwhile | 0 | 5 |
| The node pauses, and senders are cut off meanwhile | 0 | 0 |

`TestTheFirstMomentsOfANodesStoppedClockMisorderNoEvents` shows it. The older test beside it leaves out the first 40 ms of the stop.

No fix has been tried. A node could give no readings, and measure nothing, until a probe shows that its clock runs again.
