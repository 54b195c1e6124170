# What the fixes since 29ccf4dc cost the main job

Each figure is of three runs, in turn with 29ccf4dc, on 32 otherwise idle cores of an AMD EPYC. The fixes were timed together, and not one by one. No run missed a violation, gave a wrong one, or had uncertain time.

| `skewmon bench` | Commit | p99, ms | 29ccf4dc's | Proven | 29ccf4dc's |
|---|---|---|---|---|---|
| `--duration 30s` | b80444e6 | 30.6, 26.5, 23.8 | 39.1, 26.8, 23.5 | 82.6 to 83.7% | 79.8 to 83.7% |
| `--network --duration 20s` | b6fc4780 | 67.8, 63.1, 67.8 | 249.1, 71.6, 68.8 | 48.6% | 48.6 to 48.8% |
| `--duration 20s` | 9d9e0115 | 38.9, 30.5, 27.0 | 43.3, 27.0, 40.1 | 79.9 to 82.6% | 76.7 to 82.4% |
| `--network --duration 20s` | 9d9e0115 | 72.9, 73.2, 69.4 | 73.1, 64.0, 66.1 | 48.6 to 48.7% | 48.5 to 48.7% |
| `--duration 20s` | fd0d856c | 32.1, 27.8, 30.5 | 57.5, 23.3, 37.4 | 80.3 to 83.1% | 65.7 to 83.1% |
| `--network --duration 20s` | 9c8433f3 | 59.9, 65.7, 62.4 | 56.8, 62.1, 58.1 | 48.6 to 48.8% | 48.6 to 48.7% |
| `--duration 20s` | db4811c2 | 36.3, 36.0, 32.1 | 673.8, 35.1, 33.6 | 79.3 to 81.1% | 64.7 to 81.6% |
| `--network --duration 20s` | 7e25cd97 | 63.9, 63.8, 65.9 | 277.8, 64.5, 60.4 | 48.4% | 48.6 to 48.7% |

The host withheld the cores in the run of 673.8 ms. It did so in all six runs of one more series with `--network`, which is left out: 256 to 1,433 ms at 2dbe4ba6, and 297 to 1,277 ms at 29ccf4dc.
Beside d22153a8, which lacks the checksum in each Raft message, 9cc8e2c7 had a p99 of 33.4, 31.4 and 31.5 ms against 177.5, 31.3 and 29.8.

The rest were `possible`. The medians of CPU time differ by 2% at most. So no cost shows on loopback, though one was expected from deleting the slab's dense table, and from two more `stat` calls for each sync.
With `--network`, the median was 7 ms higher at 9d9e0115, and 4 ms at 9c8433f3. A distant reference node costs far more: see [two-nodes-pause](../bugs/two-nodes-pause.md).

With `--profile recovery`, after all nodes were down, fd1cfd73 was 14.5, 14.3 and 14.5 s late, and 29ccf4dc 19.1, 13.2 and 14.3 s. Both break the promise.
`verify --seed 11 --duration 30s` at the model load broke P3 in one run of three at 8b4aa4d0: its slowest violations took 14.9, 4.5 and 5.2 s. 29ccf4dc's took 20.4 and 8.3 s, and its third run was cut off after 100 s.
Counts and sums have not been timed in this way.

## Two outside scripts that no longer fit

- The one for a busy member's `all` rule posts unmeasured events that are 10 s late and overlap for 9 s, and demands `proven`. Clocks that are 10 s slow leave the same evidence, so that is now `possible`, after 5 s.
  A tester who had not made the change agreed. With events two hours old it gives `proven`, and still fails on the releases that had the bug.
- The one for a restored count ends with a `close` that now rightly tells of lost states, which stops the script. A copy that catches that error passes. Nobody else has checked that copy.
