# A node's pause was taken for a clock that keeps losing

**Found by** an independent test on three real nodes, with delayed paths and an epsilon of 5 ms. One node and its senders stood still together, clocks and all, and verdicts were judged against true time.
After some pauses of 20 to 200 ms, a third of a second was `clear` though the senders were behind by the whole pause. Once, two states that were 40 ms apart were `proven`.

| Cause | Fix |
|---|---|
| A probe that is answered just after the pause begins shows a little of it, and the next shows the rest. Two disagreements within 500 ms counted as a [clock that keeps losing](stopped-node-clock.md). Bounds became several pauses wide, and hid the skew. | After the second in a row, batches wait for a third probe, which decides. |
| A second pause within 500 ms counted the same. | A sudden loss of over a quarter of epsilon is another pause. With a whole epsilon, two pauses of 4 ms still left bounds 15 ms wide. |
| While no reference was in use, batches waited for no probe. | They wait for all that are live. |
| Two answers that were read out of order moved the time of waking back, which also ended the wait. This fits the false proof. | That time only rises. |
| One fresh answer released the batches. The median wall clock was still stale, and placed the frames that had only the node's own bound. | After a pause they wait for every live reference. |
| A ticket that was given meanwhile named only the node's own clock, which was then renamed again. The next HTTP request was not measured. | The answer waits too. |

Our first form of the wait for every reference let the disagreeing probe itself confirm a batch. `TestProcessFrozenWithItsNode` caught that. The new tests are in refclock's `confirm_test.go`.

| True overlaps that were missed | Before probes on demand | With them | Fixed |
|---|---|---|---|
| 18 pauses, with 1.5 ms of mean jitter each way between nodes | 114 of 8,421 | 393 of 8,891, and a false proof | 0 of 12,423, in 27 pauses |
| Pairs of pauses, 150 ms apart | not run | 41 of 3,729 | 0 of 6,398 |

Each figure is one run. So the fault is older, but probes on demand seem to meet it more often: they leave for all references at once.

**Cost.** If a reference dies during a pause, batches wait up to 250 ms for it. If it dies while a running node's clock has stopped, every burst does.

## Shorter pauses

A node's pause of 1 to 2 ms, with probes whose bounds were about as wide, is not seen. We took that for a limit, and [mended it later](short-pause-of-a-node.md):
26 such pauses gave 9 false proofs among 6,377 before these fixes, and 5 among 6,129 after. In three like them that we read, the states were 0.1 ms apart.
