# A profile-guided build

## The problem

A node's profile is flat, so no one change saves much. Go can inline by a CPU profile across the whole program, at the cost of one file and a slower build.

## What we tried

We merged the nodes' profiles from `tidewell`, `tidewell --network`, `uneven --network` and `peak` into `cmd/skewmon/default.pgo`, at e1da9b89.
The two builds took turns on a quiet machine, with both loads side by side for 10 s. The host was starved in the first run without the profile.

| | p99 ms, without | With | Cores of the busiest node, without | With |
|---|---|---|---|---|
| `tidewell --network` | 114, 84, 69, 80 | 73, 91, 85, 70 | 1.56, 1.50, 1.51, 1.63 | 1.43, 1.71, 1.46, 1.64 |
| `peak` at 4M/s | 1,486, 138, 93, 124 | 74, 132, 158, 135 | 1.61, 1.56, 1.50, 1.48 | 1.33, 1.47, 1.35, 1.55 |

The pacer spends any saving on a shorter flush, so cores say little. We then ran both builds of `BenchmarkTowers` at once on one core of a busy machine.

| ns an interval | Without | With |
|---|---|---|
| `tidewell` | 633, 838, 489 | 896, 882, 978 |
| `network` | 1,981, 1,168, 1,145 | 2,235, 1,220, 1,468 |
| `peak` | 1,078 | 1,065 |

## Why it was not kept

Neither test shows a gain, though both are too noisy to rule out a few percent. The judge mostly waits for memory, which inlining does not help.
The profile would also go stale, and the tests would compile every package a second time.
