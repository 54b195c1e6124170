# Bugs that the oracle and `skewmon verify` found

Causes are as given by the commit that fixed each. Bugs that the simulation found are in `replication.md`.

## By the oracle

| What it saw | Replay | Cause | Fixed in |
|---|---|---|---|
| A restore changed the verdicts: the last clear span went missing. Replicas would have diverged. | `TestRestoreChangesNoVerdict`, seed 1 of nearly every world | After a restore, finishing a trace did not publish the last span. | 6ad8ba7 |
| A pair that bounds refute was reported, depending on arrival order. | `hub`, seed 9 | An open interval was reported as possible, and then refuted by its closing event. | 6ad8ba7 |
| A violation was published inside a span already called clear. | `bad-declared`, seed 32 | A clock with no bounds came back from a leap of 8 h, into published time. | 6ad8ba7 |
| Certainty, and violations at the end of a skew window, depended on batching. | `everything`, seed 128; `coarse-offsets`, seed 207 | Clipping and unsaved stamps were judged by what had arrived so far. | e15f54c |
| An `all` rule called a violation clear. The shard-count test and the simulation met it first, through the same audit. | `wide-restarts`, seed 12 | It did not look for witnesses just before a restart. | ec34615 |
| An `all` rule published one witness twice. | `coarse-offsets`, seed 1483 | Not recorded; the bounds turned coarse within the witness. | by 5e8eedc |

## By verify

| Promise | What it saw | Cause | Fixed in |
|---|---|---|---|
| P3 | One tower stepped 8 h ahead for 2.5 s. Every predicate then stalled for good, with all nodes at full CPU, at only 1,200 changes a second. | Every HLC was dragged 8 h ahead, and the walk through relays had only the HLC to stop it. | b4b1c6f |
| P5 | After the same step was undone, one pair stayed `uncertain` for good. | A message sent during the step arrived after it, and kept the skew window open. | dee94a7 |
| P5 | A clock stepped by 12 ms while senders had 50 ms of delay. Its pairs were clear for the whole 1.5 s. | The step was in doubt only for an instant, and coarse bounds then fell back on the declaration. | e5576ce, 5e8eedc |
| P1 | On nine nodes, while a shard moved, a node answered 200 with none of the acknowledged events. Nothing was lost. | One replica passed the read barrier, and another, still catching up or closing, served the read. | c406434 |
| P3 | After an outage of 4 s at 1.2M changes a second, or 7 s at 600,000, the cluster fell further and further behind. On VMs, 300,000 did the same. Reading chunks back took 43 to 51% of the apply goroutine. | Cached chunks were dropped by wall time, so each was read about five times, and wide bounds switched off a short cut. | 08664aa; still too slow at 1.2M |
| P3 | At 480,000 a second, the backlog of an overload was all saved at once, and judged 65 s later. | Nothing held ingestion back while the detector was behind. | a34141c |
| P3, P6, alive | At 480,000 a second (seed 2027, minute 22, `--disk=2GiB`), after `mute` with `clock-drift` and then `full-disk` with `clock-step`, the cluster fell behind, used up its disk budget, and refused events until the run ended 4 minutes later. | On the saved data the nodes were idle, not slow. Towers had drifted five minutes apart, all were refused, and sealing waited for half the age of the oldest history, which grows during the wait. | Sealed after 5 s once the budget is full. That data was then ready in 56 s, 40 s of it in one step over some 5,000 queues of postponed pairs. Senders are now kept level; see below. |
| P5 | Healthy clocks were called skewed for 340 ms, once, in `TestWrongClockOnAMonitorNode`. | A node that had just started took its own wrong wall clock for the cluster's. | 942342f |
| P3 | At 1.2M a second, a cluster never recovered from 4 s of overload. | Senders drifted apart; see `node.md`. | 0d2aef4, 93a1052, 3c7e224 |
| P3 | At 1.2M a second on 12 cores, the nodes fell behind with no fault at all. | They chose two shards, each of which applied most of the other's events as well. | 21994b3 |
| P3 | At 1.2M a second, after one tower had stepped 8 h ahead, the backlog of an overload was over 10 s late. | The HLCs stay dragged for 8 h, and every causal walk cost over ten times as much from then on. | 2a1db27 |
| P1, P8 | At 1.2M a second (seed 11, minute 4, at 64b5216), a node that had just restarted answered 200 without the last 55 acknowledged events. Nothing was lost. | Its replica was 2 s behind, so a peer served the first chunk. The replica itself served the second, and its end was taken for the stream's. The fix in c406434 had covered only the first chunk. | cceb8b5 |
| P3 | At 1.2M a second (seed 12, minute 17, at ed7d8d2), one pair of an HTTP sender and a tower was 11.7 s late after lost acknowledgements. | Their clocks share no reference and the HLCs were dragged, so each walk took thousands of steps. A predicate that is behind got about one such walk for each tick. | 01a744d |
| P5 | Healthy clocks were called skewed for 190 ms, once, in `TestDamagedDisksLoseNothing` on a starved machine. | Probably a restarted node's lopsided first probes, which moved its labels; see `clock-bounds.md`. | `TestLopsidedProbesDoNotMoveTheWallTime` |
| P5 | A clock that had stepped by 12 ms was decided for up to 45 ms, as 50 ms of delay ended (seed 530702). | Its own fine bounds ended the doubt, while its partner's were still coarse. | 09dec6e |
| P3 | Hubs' pairs, and those of an HTTP sender and a tower, are up to 40 s late after lost acknowledgements, a cut-off relay or an overload. | Their long walks read every process's chunks back; see `first-five-checks.md`. | Not fixed |

One bug got past `verify`: a drifted clock was taken to be right while every node was down, which gave `proven` violations that never
happened (fixed in 7a6d867). The checker then excused any verdict that rested on the declaration near a drift. It now excuses a false proof only if the clocks
really were over epsilon apart, and counts it. That bug would show in the count, and not as a broken promise, since the checker cannot know which bounds the monitor had.

## By running the tests on a bad host

Two tests had each failed once on a busy machine. To find out why, the suite was run on two cores, several packages at a time, while each
test process and its children were stopped for 1 to 2 s at random, on average every 6 s. Most failures were the product's.

| What failed | Cause | Fix |
|---|---|---|
| A test of `max_silence` had its own sender sealed. | The test had to send once a second, so the seal was probably right. | Tests now apply a short `max_silence` only while nobody is meant to send. |
| Found while reading that: a disk that stuck for 3 s counted as the silence of every process. | The leader went on proposing ticks, which were all applied before the senders got their answers. | Log time stands still once a leader has applied nothing for 0.3 s. |
| The overload test missed P3. Two copies on two cores missed it in 10 runs of 13. | A predicate that was behind took one step a tick, and ticks came one a commit. Replayed, one log was at worst 4 s behind with commits of 5 ms, and 59 s with commits of 100 ms, on a core that was at most 5% busy. | A tick carries extra steps, as many as fit in the time that the leader was idle. That left 6 misses in 16, with the cores full. With cheaper walks and longer steps in the detector, there were none in 13. |
| The benchmark's `paused` test missed violations of its `all` rule, in 5 runs of 10. | Each step back in the search for a witness tested every end against every start. In a burst a search takes up to 1,000 steps. | Only what moved is tested again. One log fell from 13.7 to 3.6 s of CPU, with the same counts of verdicts. Seven runs then passed. |
| A clock stepped by 7 ms was `clear` for about 90 ms during a failover, and true violations were lost. One run in 48 showed it. | A carried measurement counts by its end nearest zero, here 4.9 ms. It did not keep a stepped clock in doubt, as a coarse one does. | It does now, on either side of the pair. |
| `verify` called violations of a run's first 30 ms never reported, with no fault. | The checker's own fault. It took all before its own start to be decided, and had started 50 ms after the towers. | A violation is owed only once a verdict has passed it. |
| Healthy clocks were called skewed for 0.4 s, once, when a node came back 8 h wrong while one process was stopped. | Not certain, since the run's files were gone. In simulation, such a node took the wall time from the middle of a first probe that had waited out a stall, and was 300 ms out. | Up to ten wide first probes that contradict the node's own wall time are set aside. |
| The lab's live tests did not converge. | Their plan is 1.5 s of real time, and a stall moved the crash past its end. The lab does not report that a fault came late. | None. Repeating an experiment that failed during a measured stall worked, but made the tests weaker, and was taken out again. They need a host that does not stall for over about 0.4 s. |

Stopping log time also stopped the 5 s wait for a relay. In a later run of all the tests at once, a paused relay's pairs took 10.7 s in place of 5.3. That run's logs were gone, so
the cause is inferred. Stalled time is now an item of its own in the log, which counts towards waits and not towards silence.

Setting first probes aside did not end the false skew. `TestWrongClockOnAMonitorNode` failed once more, with about 30% steal: one tower's pairs were `uncertain` on and off for 1.3 s after
a node came back 8 h wrong. [clock-bounds.md](../decisions/clock-bounds.md#the-clusters-wall-time-on-a-starved-host) has what was found later.

With all packages running at once on that host, seven fault tests missed P3 together, most of them before their first fault. CI now runs four packages at a time.

Another failure was not traced. With three clusters on two cores, and one process at a time stopped every 3 s, `TestShardsMoveWhileNodesFail` once left 41 of its 46 predicates
undecided for its first 10 s, before any fault. Twenty-seven starts of one such cluster on two cores, each with two stops, did not repeat it. With twenty nodes on four cores,
one start in twelve missed P3, amid constant elections.

The overload test's 10.07 s had looked like a timeout. It was only the moment at which the checker ends a run.

The bursts come from the towers, which make up for a stall of their host within a few milliseconds. A second of changes then lies within epsilon, and
the work is quadratic. Limiting them to ten times their rate also made the overload and `paused` tests pass, in 18 and 6 runs. That was dropped, since it would
have hidden the slow paths above.

## Runs on the way to 1.2M a second

All on one machine with three nodes, unless noted. Those that still describe the product are in `docs/verify.md`.

| Changes a second | Length | Faults | Slowest | Result | Commit |
|---|---|---|---|---|---|
| 100,000, uneven | 30 min | 420 | 5.9 s | All held | 7f04845 |
| 6,000, nine nodes | 4 min | 42 | 4.0 s | All held | e44d3de |
| 150,000, on four VMs with nodes of 2 cores | 5 min | 72 | 5.3 s | All held | 7f04845 |
| 300,000, on four VMs | Stopped after 10 min | | | P3 broke after all three lost power | 3db7017 |
| 1,200,000 | 23 s | None | 0.4 s | All held | 3db7017 |
| 1,200,000 | 29 s | One blackout | Over 10 s | P3 broke | 910506a |
| 480,000 | Ended after 24 min | 154 | Over 40 s | P3, P6 and `alive` broke | e44d3de |
| 480,000, the three episodes that went wrong | 26 s | 5 | 2.2 s | All held | 5ab9232 |
| 1,200,000, two shards | 23 s | One blackout | 14.4 s | P3 broke before the fault | 62586cc |
| 1,200,000 | Stopped after 3.5 min | A blackout and an overload | | P3 broke, and the overload never ended | 62586cc |
| 1,200,000 | 4 min | 34 | 9.4 s | All held | About 0d2aef4 |
| 1,200,000 | About 1 min, three times | A step of 8 h, a blackout, an overload | 10.0, 10.1, 6.8 s | P3 broke twice | From 93a1052 to 3c7e224 |
| 1,200,000 | Stopped after 6.5 min | 62 | | P1 and P8 broke once, by the short read above | 64b5216 |
| 1,191,000, seed 11, on 16 cores | 30 min | 347 | 8.7 s | All held | cceb8b5 |
| 1,218,000 | Stopped after 19 min | 177 | 11.7 s | P3 broke once, for one predicate | ed7d8d2 |
| 1,200,000, uneven | 42 s | 2 | Over 10 s | P3 broke | c944a36 |
| 1,221,000, seed 12 | 30 min | 386 | 8.9 s | All held | 5942c84 |
| 50,000, uneven, nine nodes | 10 min | 131 | 7.6 s | All held | 5942c84 |
| 600,000, on four VMs with nodes of 4 cores | 10 min | 166 | 8.8 s | All held | 5942c84 |
| 300,000, uneven, on those VMs | 4 min | 66 | 5.4 s | All held | 5942c84 |
| 900,000, on those VMs | Stopped after 6 min | 86 | 15.4 s | P3 broke | 5942c84 |
| 1,200,000, on those VMs | 81 s | 6 | 20.8 s | P3 broke | 5942c84 |
| 300,000, uneven, on 6 shared cores | 4 min | | 39.8 s | P3 broke | 6174536 |
| 600,000, uneven | 3 min | 33 | 13.3 s | P3 broke | 9978acd |
| 600,000, uneven, six kinds of fault | 3 min | 30 | 8.2 s | All held | 191dcce |

The first run to pass 30 minutes, at cceb8b5, had a tracer and a CPU profiler compiled in. They showed one more fault, which broke no promise. Once the disk budget was reached,
a single entry took 0.5 to 1.8 s on every replica, about every 20 s: expiry searched each process's history for what a lagging predicate still needed. It was fixed in a470f4b.

The late predicate at ed7d8d2 joined an HTTP sender to a tower, after another tower's clock had stepped by 8 h. 01a744d lets such a predicate catch up faster: its episode alone
takes 3.6 to 4.9 s with that commit, and 7.7 s without. The same seed, 12, then held at 5942c84.

## Findings that were the checker's fault

- **A violation reported twice.** One that outlasts a skew window is reported anew at the window's end, or the time after it would be uncovered. Both checkers now allow that.
- **Batching changes the answer when an unbounded clock leaps forward.** That is inherent: until it comes back, the leap looks like idleness. That world is left out of the batching property only.
- **A label 17 ms off.** The event was one that the SDK made itself after a refusal, and a starved machine noticed it late. Such events now have only bounds on their true time.
- **A misquoted end.** The checker expected the end that the sender had made, but that event had not been acknowledged.
- **A late `RULE/via/C` that nothing had cited.** It showed only where P3 was already broken by over 30 s, and the checker had forgotten the citation by then.
- **Skew with no clock fault, on separate machines.** The load machine's clock really was about 6 ms from the cluster's. In an outage some frames have no bounds,
  and the monitor then doubts a partner that is over epsilon from the cluster's time. With `--slack` above its default, the checker no longer treats that as a fault.
- **A gap of 30 µs as a tower started.** Most likely a flush fell between its first `Receive` and its first `Set`, when it had no state. The record now counts such time as unknown.

## How the checker came to be as it is

Vector clocks suit the oracle, but 600 entries for each of 1.2M events a second do not suit a live check. `verify` walks messages backwards
instead, and stops by the true clock, which the detector does not have. It keeps 7 s behind each predicate's progress.

Reading all 606 streams back after each episode took about 20 s at 1.2M a second, so that a 23 s run had no fault at all. It now reads ended
streams and the longest unread, 64 in all, and everything at the end.

The wrapper that cuts the towers' connections hid the kernel's receive times from the SDK, so bounds under `verify` were wider than a user's. It now lets them through.

With a large `--slack`, needless skew and misquoted readings were not checked at all. They are now excused only for pairs with an HTTP sender, and near an outage. With
all three nodes' clocks 7 ms out, 203 s with a kill, a blackout, a freeze and 49 faults of senders gave no false finding.

Disk faults needed a way in that is not a switch in the product. A hidden command runs the ordinary node on a wrapper of the real filesystem,
which keeps what each unsynced write replaced. Killing the process alone would have kept the page cache, and let a missing fsync pass.
