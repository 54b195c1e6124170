# What limits the peak

`skewmon bench --profile peak --towers 3000` offers 6M events a second. Three nodes of two cores apply about 4M, fall seconds behind, and use only 1.5 cores each.
We looked for one lock or one serial stage. **No lock is the limit. One goroutine, the applier, is, and it gets little help.** 6M is still not held.

All figures are from shared AMD EPYC virtual machines, on which one build gave 2.0 to 4.6M a second. Each profile is of one run.
They show a cluster that is already behind: every run fell behind, so there is no profile of the highest load that holds.

## The budget

One node over 10 s, at 3.35M events a second, with an execution trace running for two of them. Two cores allow 333 ns an event at 6M, and 200 at 10M. One goroutine allows half that.

| Stage | ns an event | Runs on |
|---|---|---|
| Decode, label and classify | 72 | The pool |
| Pairs' turns | 74 | The pool |
| The screen's joins | 25 | The pool |
| Build and drop lanes | 23 | The applier alone |
| Parse the entry, divide it, index its frames | 17 | The applier alone |
| Capture checkpoints | 14 | The applier alone |
| Publish and index verdicts, answer frames | 14 | The applier alone |
| Refresh lanes | 10 | The applier alone |
| Ticks and the rest | 13 | The applier alone |
| Collect garbage | 32 | Others |
| Raft and its messages | 30 | Others |
| Write and sync the log | 20 | Others |
| Read sockets; the queue of late frames | 15; 10 | Others |
| Deliver verdicts; the ledger | 15; 14 | Others |
| The scheduler, profiling and the rest | 43 | Others |
| **All** | **440** | |

## What is serial

**The applier takes 235 ns an event, which alone caps a shard at 4.2M a second.** Only 91 of that is serial by design. The rest is its 84% of the pool's work, which should be 50%.

| In 2 s of an execution trace | ms |
|---|---|
| The applier runs | 1,594 |
| It waits for a thread: after its yield before each job; otherwise | 122; 81 |
| It has no job | 162 |
| It waits for a mutex or for the pool | 30 |
| The pool's second worker runs, in 578 starts | 228 |
| **That worker has been started, and waits for a thread** | **1,098** |
| The log's and the checkpoints' writers are in system calls | 816 |

A worker ends after some tens of microseconds without a task, so it is started anew for most bursts. Each start then waits 1.9 ms, by when the burst is nearly over.

**The applier also runs dry.** Counted over whole runs, it was inside `Apply` for only 63 to 81% of most seconds, while senders were seconds behind. Late frames are let in by a window of
what was answered in the last 50 ms, and an answer took 70 ms (42 to commit, 27 in the queue). So we infer that the window shrinks to its least.

**A cold start begins the backlog.** In its first second a node applied 90,000 to 100,000 frames of four events each, and that filled the applier.

**The load is a limit too.** The generator takes about 1.25 µs an event, so six cores offer only 4M a second, and ten just reach 6M.
With one node of eight cores and four for the load, only 1.45M of 10M were offered, and the node was 38 ms behind. Read `intervals_per_second` and `generator_lag_p99_ms` before blaming a node.

## What each change gained alone

Millions applied a second, with 6M offered for 6 s. A run had 16 cores, beside another, in random order. Each column is one round; a dash ran out of time.
In the first round the generator stalled under the first and fourth rows.

| Change | 1 | 2 | 3 | 4 | 5 | 6 | Kept |
|---|---|---|---|---|---|---|---|
| None | 1.98 | 3.25 | 3.60 | 3.71 | 4.36 | 4.24 | |
| One spare thread at all times | 3.90 | 3.11 | 4.16 | - | 4.04 | 3.68 | No |
| Two spare threads | - | - | - | 3.67 | 3.84 | 3.67 | No |
| No lane after a silence of over 125 ms | 2.85 | 4.14 | 4.44 | 4.19 | 4.38 | 4.19 | Yes |
| That, and one spare thread | - | - | 3.99 | 3.92 | 4.63 | 4.56 | No |
| Twice the window for late frames | 3.70 | 3.69 | 3.73 | 3.90 | 4.88 | 4.64 | [As a patch](../../experiments/backlog-window/README.md) |

**Lanes.** A backlog comes in long frames, far apart. Each built a lane and its ties, and a tick dropped them as idle before the next frame came.
The fix gained 13 to 27% in rounds 2 to 4, when the host was busy, and nothing in the two quiet ones. That is within the range of the unchanged build.
Building and dropping fell from 10% and 16% of the applier in two profiles to 8% in one. Frames that come in twos probably still build lanes.
Prompt senders get their lanes as before, for one more comparison a frame. `BenchmarkTowers/tidewell` was too noisy to confirm that: in 11 runs each,
219 to 647 ns before with a median of 361, and 266 to 819 after with one of 407. In 20 more each, the medians were 377 and 409, and the means 423 and 415.

**Threads.** Our guess was that a sync holds one of the two threads, and so keeps the worker waiting. Spare threads raised the CPU used by 0.1 core, and not the rate.

**The window** was ahead in every round. Limited to crowds, and with the fix to lanes, it gave 4.60, 4.16, 4.89, 4.68 and 4.81 against 3.75, 4.32, 4.36, 3.89 and 4.64, with about 100 MB more.
It breaks the tested bound of 100 ms on the log's queue, and recovery gained nothing clear. Seconds until current after all nodes were down for 8 s, with 500 towers on 10 cores:

| Change | 1 | 2 | 3 | 4 | 5 | Most MB |
|---|---|---|---|---|---|---|
| None | 13.8 | 11.9 | 12.3 | 11.1 | 9.5 | 902 |
| Lanes | 15.8 | 11.6 | 11.6 | 10.1 | 11.3 | 660 |
| Lanes and the window | 14.3 | 12.0 | 11.0 | 11.4 | 7.1 | 998 |

A sixth round, on a busy host, gave no result for any of them in its 36 s. No run that ended had a missed, wrong or uncertain verdict.

Another wrong guess was that entries were too small to share. Nearly all events came in entries of over 2,048, and most in those of over 8,192.

## What is left, best first

The gains were estimates from the budget. [The next study](peak-stalls.md) has what came of them.

1. **Get the second worker running.** Keep it from one burst and entry to the next while committed entries wait. An even split takes 58 ns off the applier, and raises its cap to 5.6M.
   On two cores the whole 440 ns then caps it at 4.5M, so this counts most on larger nodes.
2. **Size the window by the time that a commit takes,** plus 50 ms of work. That should give the patch's tenth, and keep the bound on the queue.
3. **Stay out of the backlog.** Ask a new crowd of senders for a long interval at once. Late frames cost a copy, a heap and their lanes. They also left 425 MB of decoded chunks in memory,
   so an overloaded node took 780 to 1,210 MB, well over its 512.
4. **Shorten the serial 91 ns,** which caps any number of cores at 11M. Refresh lanes in the pool, and drop them afterwards. Keep an idle lane's memory. Capture checkpoints in parts on the pool.
   Find tracks by handle, not by name, and index verdicts on another goroutine.
5. **Cut the 180 ns outside the judge.** 10M on two cores is out of reach without that. The transport, Raft's protobuf and the late queue each copy the bytes, 0.1 to 0.2 GB each in 11 s.
6. **Make the generator cheaper,** or replay saved frames. 10M needs 13 cores or more for the load alone.
