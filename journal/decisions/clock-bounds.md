# Clock bounds

The width of the bounds decides how many alarms are real, and one bound that excludes the truth can make a false
`proven`. The aim was ±30 to 50 µs on loopback under full load, and never a wrong bound.

Figures are from a shared 32-vCPU VM with a load average of 20 to 60 from other work, one short run each, so read them as
comparisons. Those marked *rig* come from `experiments/ingestion` (600 connections, three 2-core nodes, no log or detector).

## The shape

A reply gives a floor, and a frame's arrival a ceiling. The two are not symmetric. An old floor stays true whatever the
process's clock does, since a slow clock only understates the time since. An old arrival says nothing about a later
event, because the clock may have stopped in between. So floors are the best of the last 250 ms, and each frame needs a
ceiling from after its own events. That made the time of arrival the thing to get right.

Replies carry floors for every reference, and the client keeps them per reference. The other choice was to bracket
against the receiving node alone and translate there. That needs a history of node-to-node offsets for frames resent
after a failover, and was not built.

## Tightness

Width in µs, median / p99 (*rig*):

| Variant | Against the receiving node | Against another node |
|---|---|---|
| Arrival taken when the reader runs | 259 / 4,895 | 395 / 5,023 |
| Kernel timestamps, with the bug below | 47 / 91 | 200 / 311 |
| **Kernel timestamps** | **47 / 71** | **79 / 111** |
| The same, with a reply to every batch | 43 / 55 | 73 / 100 |
| The same, flushing every 5 ms | 27 / 43 | 56 / 86 |
| The same, flushing every 20 ms | 79 / 112 | 119 / 163 |
| 2,500 connections, flushing every 40 ms | 162 / 203 | 202 / 254 |

None of the 190,000 to 800,000 bounds that a node made in a run excluded the true offset. Most of what is left is `max_drift`
times the age of the floor, which is why the width follows the flush interval.

- **The bug.** Kernel stamps are wall time, so they are trusted only if the wall clock has not stepped since the socket was last
  emptied. Probes were read into buffers of exactly their size, no read ever came up short, and their stamps were never
  used. The first guess was cold caches on an idle probe path. Splitting the histogram into own and remote bounds showed
  that only the link between nodes was wide.
- **Batches read together.** A read has one timestamp, the newest segment's, so a node that falls 10 ms behind gave the
  older batch a 10 ms range. Each batch now says when it left, and those read together are all timed from the last.
- **Not tried:** transmit timestamps, which would remove the few µs between reading the clock and the packet leaving.

In the whole system, `tidewell` gave a median of 75 to 83 µs for the widest bound of each event, and 89.5 to 91.5% real alarms.
`no-messages` gave 84 µs, 84.9% real and 70.8% proven.

## Queueing must not widen bounds

The first full-load runs collapsed. Once the detector fell behind, frames waited at the client, and a frame that is 10 s
old when it arrives has 11 ms of drift allowance. The median width was 14,919 µs. Wide bounds refute nothing, so the
detector had far more to do, and never caught up: the run ended with p50 at the 10 s limit.

Replies now also say when the client's newest batch or ping arrived. A waiting frame keeps the first such ceiling, and
takes it along whenever it is sent or resent. Frames are also still cut every 50 ms while they cannot go out. The next run, which also had
the other changes in [ingestion.md](ingestion.md) and a newer detector, built a 1 s backlog with a median width of 174 µs, and recovered.

## Lopsided ranges

Skew is judged by the middle of a range no wider than epsilon. With clocks spread over 4 ms and epsilon 5 ms, one frame
held up for 3 ms would look like skew. Widening is always sound, so `hi` is raised by as much as `lo` fell below its
recent best. In the *rig* the middle is then off by 27 µs at p99.9. In runs where 1% of ranges were over 10 ms wide, it was 31 µs.

The first version did that at any width, and for as long as a delay lasted. `skewmon verify` showed that this hid a
real 12 ms step behind a slow network. It now applies only to ranges no wider than epsilon, and for one second.

## Clocks that break the assumptions

`internal/clock/refclock` runs the real code against a true clock, with frozen, slow and fast machines, lopsided delay, a dead
node and late resends. It checks that each bound holds the true offset and, where a reference itself stops, that bounds
never put two events in the wrong order. It passed with `-seeds 200`.

| Case | Why the obvious design is wrong | What is done |
|---|---|---|
| A fast process | Floors are renewed with each frame, so a clock that is only a little too fast never contradicts a single frame. | The node tracks the offset across frames, and drops the tightening for 2 s when it rises too fast. |
| A frozen node, seen by its clients | "Use only what does not rest on drift" gives bounds on the stopped clock, while other nodes go on extrapolating it. | The fallback range also covers the time that went missing. |
| A frozen node, after waking | Its real readings would be compared with the others' extrapolations. | It renames its clock. |
| A process frozen with its node | Both are stale and agree. | A client on the node's own machine is measured only after a probe of another machine. Doing that for all clients would add a probe's wait to every verdict, so two containers in one VM remain exposed for about 10 ms. |

Each of these guards was removed in turn, as were the drift allowance, the re-centring and the ceilings from replies.
A test failed each time but one: without the tracking across frames, all passed, because the simulated process timed its
traffic with the same fast clock. An injected clock does not, and that case was added.

## Steps

Wall and monotonic time cannot be read at once, so a preemption between the two looks like a step. The SDK reads again when
their difference has moved by 20 µs, and believes only two readings that agree. Smaller moves are added to the frame's range.

## A wrong wall clock, before all three are heard

The fault check failed once, on a loaded machine, with healthy clocks called skewed for 340 ms while a node that had just restarted ran
8 h slow. Until a node had heard all three references, the first one set the cluster's wall time, even if that was its own wrong clock.
A fast one would have been worse: labels never go back, so the process would have stayed uncertain for 8 h. A unit test with one wrong and
one dead node reproduced the 8 h error at once. Now two clocks that agree within 50 ms vouch for each other, and otherwise the process's
own clock picks between them.

## Events that nothing measured

A process that started while no node answered had no bounds, and the detector took it for an HTTP sender. With its clock 800 ms fast,
`TestProcessesThatStartBeforeAnyNode` got `proven, declared` for states that never met. It got the same for a clock that was put right before the nodes came up.

| Option | Why not, or why |
|---|---|
| Hold the frames for the next measurement, as was done for clocks measured earlier | Trusts a clock that was fast at boot and slewed right since. A process that closes first is never measured. A whole backlog must be saved before any of it is judged. |
| Carry the next measurement back as a bound | Unsound: a clock may lose any amount of time. |
| A one-sided bound alone | Sound, but two one-sided ranges never show skew, so violations of a bad clock would fall in clear spans. |
| A range that is huge on both sides, centred on the guess | A state that began in the outage could never be proven, and so would not be reported until it ended. |
| **A one-sided bound for proofs, and the carried measurement for skew and labels** | Needs no waiting, and each frame holds all that is known of it. |

The price is that good clocks get `possible` for a violation wholly inside an outage, where they got `proven, declared`.
The oracle's `outage` and `bad-outage` worlds passed 1,500 seeds.

One related hole came out of reading, and was not seen in a run. A leader was elected 56 ms after a restart, but nodes redialled their references only every 100 ms.
A node could then measure a whole backlog against its own clock alone. It now waits for a second reference.

## Skew on good clocks

The closing check saw up to two tiny `skew` verdicts a run on good clocks. Two more runs of it showed none, so the cause was sought with `tidewell`
on 60 towers, whose clocks are 4 ms apart, and two of three nodes stopped for 5 s. Those that were looked at were near misses: a pair that fails
the epsilon test by less than its range. The ranges were 1 to 2.5 ms wide, on frames that had waited.

The first guess was that the one batch which gave a waiting frame its ceiling was often held up. Taking the best of 250 ms of replies is sound, and stayed,
but did not help. The cause was that a frame which could not go out was cut without a heartbeat, while its ceiling was timed from the cut. The idle time before the cut
lowered `lo`, and re-centring doubled that. One run each, on four shared cores:

| | Findings of skew | Events with bounds of 1 to 2.5 ms | Real alarms |
|---|---|---|---|
| At first | 98 | 451,346 | 59% |
| The best ceiling of several | 247 | 315,158 | 75% |
| **And a heartbeat before the cut** | **0** | **283** | **86%** |

A frame that really is held up for a millisecond or two can still cause one, and the contract asks for that verdict.

## Failover and outages

In `failover` with 100 towers, 98.5% of the events that reached a node had a first bound under 100 µs, and 0.15% one over 2.5 ms. Most of those came in the moment after
a frozen node woke. So a single failure needs no second connection for probes. That would help only while a quorum is lost
and one node still answers, and was not built.

The buffer was suspected of overflowing after 7 s. That is `verify`'s doing, which gives every eighth tower a small one on purpose. A minute of 2,000 changes a second, with six
whole stamps each, takes 6.8 MB of the default 16 MiB.

A session took its round trip from the greeting alone. One that was greeted by a node waking from a 2 s freeze would have waited 4 s
before leaving it the next time. It now uses the quickest round trip so far.

## Lopsided probes

Under heavy contention, `TestDamagedDisksLoseNothing` once called good clocks skewed for 190 ms. That run's data was not kept. The first suspects were the kernel's
stamps and the rarer replies, but a bound that holds cannot show skew between towers 2 ms apart. A label can: it rests on the middle of a node's range for each other
node's clock, and a node that has just started has only its first probes. A label that jumps forward by more than epsilon leaves the process `Bad` until real time catches up.

| Run of that test | Frames placed over 2 ms out | Result |
|---|---|---|
| 24 times, eight at once beside 24 busy loops on four cores | 5, by 3 ms, on a node whose range for the first reference was 7.3 ms | All passed |
| 8 times, with each connection's first six answers held for 150 ms | 2,108, most by 75 ms | All failed: P2, and once P3 and P5 |
| The same, once a wide range no longer moved the estimate | 0 | All passed |

Widening the bounds by the doubt would be exact, but would make every frame coarse where nodes are far apart. Trusting the wall clocks for good would let one that is 20 ms
wrong stand on a 60 ms path, where the middle outvotes it. So the old value is kept for a number of probes. The first version dropped a guess that fell outside the range,
which with real clocks is every second one, since a one-way delay puts the truth at the range's end.

## Sources read again

Go reads `CLOCK_REALTIME` and then `CLOCK_MONOTONIC` on Linux, as `arrival.Read` assumes, and documents that the second may stop during sleep, which bounds allow.
chrony's `reference.c` grows the root dispersion by its skew and residual frequency. Just after a start those can far exceed the 50 ppm that the SDK allowed between
readings, so both clients add them. No real chronyd was run.

## Waiting for a fresh measurement on a slow network

With bounds 4 ms wide, the `wait` stage was 34 ms beside a 15 ms flush. We took that for the cost of crossing shards, but one shard had the same. Every frame was coarse, so every
frame waited for the one after its acknowledgement, in case its machine had frozen. That is the normal case on any network with a round trip over 2.5 ms.

| Option | Outcome |
|---|---|
| Acknowledge coarse frames at once | Not built. By the timeline it saves one flush of three, and doubles the replies where packets are scarcest. |
| Wait only for frames much wider than is usual for the process | Not built. A network that speeds up during a freeze would hide it, and jitter would still hold a tenth of the frames. |
| **Do not wait for an answer that cannot matter** | A fresh coarse measurement changes a verdict only by showing a jump of over epsilon. The frame's own range holds the true offset, so it shows whether there can be one. |

That applies only after a coarse frame's acknowledgement was followed by another coarse one. So a backlog from an outage still waits, as do carried frames. What is given up is the moment at which a slow
network turns quick: the first fine measurement used to count for the last two or three frames, and no longer does. It never counted for those before them.

| One run each, p50 and p99 in ms | Before | After |
|---|---|---|
| `scale`, 2.4M/s, `--delay 1.5ms`, one shard | 49, 73 | 22, 40 |
| The same on three shards | 46, 88 | 22, 55 |
| 100 towers, `--delay 10ms` | 77, 116 | 29, 49 |

### What a second reading found

No world of the oracle had a frozen clock, or bounds that were always coarse, and its `coarse` worlds never asked whether a clear span was true. Six new worlds do, and so do the `coarse` ones.
Most of these faults decided time on a clock that was, or had just been, out by more than epsilon. None made a proof by bounds wrong.

| Fault | Since | Remedy |
|---|---|---|
| One wide first frame, and the frame after a freeze, together proved the network slow. That first frame then stood as the usual range for good, and hid any freeze within it. | The change above | Eight fresh measurements prove it, and the narrowest is kept. |
| A clock froze, and was set right before its next measurement. The waiting frames were released as good, on a quick network too. | Always | A step marks them as bad. |
| A coarse measurement showed skew but no jump, which needs the width of two ranges more. The waiting frames were released as good. | Always | It counts for the frames that it releases. |
| A step was undone in a frame with a wide range. The old correction fitted that range, and misplaced events by the size of the step. | Always | The correction moves with each recorded step. |
| The same, when the clock was put right across a restart | Always | A new incarnation starts with no correction. |
| A clock stayed 20 ms fast, and one frame was held up for longer. Its range reached zero, so it passed on the declaration. | Always | The last good measurement counts for it, unless its range or a step shows a move. |
| An `all` rule called a violation clear on good clocks. A lopsided range of under epsilon cut an interval, by the test for pairs, where the group's test opened no window. | Always | An interval is not cut at an event that the group's test has accepted. |
| The same, where a wide reported offset held for no label time at all | Always | Every clock counts for at least 1 ns. |
| An `all` rule took a range of between half of epsilon and epsilon by its nearer end, where a pair takes its middle. | Always | The middle counts too, against the others' ends. Against their middles it would call a slow network skewed. |

The figures above were taken before these remedies. On a slow network, frames now wait for the first eight round trips, and after that whenever one is epsilon slower than the quickest.

### Which of the uncaught cases are inherent

| Case in [clocks.md](../../internal/judge/README.md#what-cannot-be-caught) | Inherent? |
|---|---|
| A rate or a freeze within the bounds' width | Yes. The packets are those of another, lawful execution. |
| Two VMs paused together | No. Every frame could wait for a probe, at 5 ms a verdict. |
| A path that stays lopsided | Yes, as to which clock is right. Widening every range by the doubt would keep labels honest, and make all of a far-flung cluster's frames coarse. |
| A clock that is bad only within an outage | Yes, short of calling every outage skew, which the contract forbids. |
| A freeze just before an end | Yes, for the same reason. A short freeze on a slow network is a trade for delay. |
| A slow start in an outage | No. The proof could count from the frame's arrival, which takes the wall time of a second reference in every measurement, and so a new frame format. |

## A stepped clock beside a coarse one

The closing check broke P5 for 4 to 45 ms, in 9 of 37 repeats. A clock had stepped by 12 ms while the senders' traffic was delayed. When the delay ended, that clock was
measured finely a moment before its partner. That ended the doubt about its step, and the partner's range was still wide enough to allow agreement, so the pair was decided on the declaration.

| Option | Verdict |
|---|---|
| Any fine clock over epsilon from the cluster's wall time is skewed against a coarse one | A fleet that agrees with itself but not with the nodes would be uncertain whenever a frame was slow. |
| Keep a stepped clock bad until it is near the wall time | Clocks that step together would be uncertain for a minute, though bounds show that they agree. |
| Always compare with the partner's last fine measurement | It has no age, and would cost a second comparison for most frames on a slow network. |
| For a minute after a step that leaves it far from the wall time, only a fine partner can agree with it | Chosen |

## Slewing

Linux slews the monotonic clock with the wall clock, and chrony's default allows 8%. Bounds rested on that clock. Behind a 5 ms uplink, a gain of 4 ms contradicted
nothing, and states 1 to 2 ms apart were `proven`. The docs had said to lower `maxslewrate`.

| Option | Verdict |
|---|---|
| Read `CLOCK_MONOTONIC_RAW` for each event | Go reaches it only by a system call, and `Set` was already at its budget of 150 ns. |
| Call the vDSO from assembly | Needs the runtime's private stack switching, in a library that other people link. |
| Allow 10% of drift | Makes every bound milliseconds wide. |
| **Read it against the monotonic clock at the two ends of a frame** | Four calls a frame, where there had been four cheaper ones. `BenchmarkSet` gave 140 to 151 ns, and 146 before, on a loaded machine. |

Steps are still found against the monotonic clock, since a slew would look like a stream of them against the raw one. A frame's evidence is now all in the machine's raw time, which removed
a field from the protocol. An injected clock's drift or freeze is now simply measured, so only the simulation still tests a raw clock that stops.

The first version assumed that a slew does not turn round within a frame. The new test then failed once under load, on the first frame of a run, which can stay open for as long as no node is ready. That
run's events were not kept, so the cause is inferred. An event more than 10 ms after the last reading now takes its own, and a gap of over 250 ms between readings widens the frame by what a slew could hide.

The same test passed on the old code, because an injected clock did not slew the instants that timed the replies. With those slewed too, as Linux does, it gave a false proof in most rounds.

Raw clocks drift apart where slewed ones did not. A dead reference's wall clock, kept as an offset from the node's raw clock, would have wandered by 100 ms an hour. It now moves with the node's own slew.

## HTTP senders

A Python process that stepped by 2 s was trusted again at once, since nothing could measure it.

| Option | Verdict |
|---|---|
| The sender works out its own bounds | Each language would need the floors, the drift checks and the estimator. |
| The node remembers each sender | Needs expiry, and is lost behind a load balancer. |
| **A ticket that the sender hands back** | It holds the floors, the gauge and the estimator, in about 1 KB. The sender adds two readings to it and two to each event, and the SDK's own code does the rest. |

An event made while a request is under way is older than that request's answer. A floor from later cannot be carried back, since the clock may have stood still between. So a ticket holds two generations of floors.
The estimator in it follows the first reference and not the answering node, so that it survives a change of node.

## The cluster's wall time on a starved host

Setting first probes aside had not ended the false skew. The rule had grown three special cases, each of which chose a better *guess*. But a node's own clients have narrow bounds on its clock, so
whatever it guessed about the wall time was saved as if measured. In simulation, a node 8 h wrong whose probes took 10 to 50 ms placed events 21 ms out.

Now the doubt is saved too: the first bound is widened by it. The objection had been that this makes every frame coarse where nodes are far apart. So it ends after 100 probes whose quickest trips are steady.

That was not enough. One run in ten on two starved cores still called a tower skewed. We logged every frame whose range excluded its tower's true offset, with two clusters on two cores of a busy machine:

| Seen | Cause | Remedy |
|---|---|---|
| Frames 3 to 8 ms out, on nodes whose wall time was right | A resent frame has narrow bounds from its first node, and the second knew that reference only roughly. | Its doubt about the reference counts too. |
| Nodes 10 to 23 ms out, with no doubt | An estimate that had settled stayed so, though all the quick probes had aged out. | It is settled only while the bounds are narrow, or the quickest trips steady. |
| That error moving at hundreds of ppm | A rate fitted to noise | See [likely.md](likely.md#the-fit). |

Each has a simulation that fails without its remedy, the last two together. Twenty more runs, three at a time on two cores beside two busy loops, logged no such frame and no false skew.
Nineteen of them missed P3 on that host, and in one no node answered a read of events. That was not traced.

## Two VMs paused together

This stays open for the SDK. To place an event against the node that ran on takes an answer from that node, asked for after the event. Probing on demand would cut the wait from 5 ms to one round trip, but not to nothing.
The commit is such a round trip only if the running node is in its quorum, and a follower cannot tell a stale claim from a late one. HTTP senders, whose verdicts wait 50 ms anyway, now always wait for a probe.

## Bounds near the limit

The aim was a pair's uncertainty within 1.25 times its least round trips. Simulated, with the delays of `skewmon bench --network` and each process of a pair on its own node:

| Variant | Times the least round trips: median | p99 |
|---|---|---|
| As it was | 1.42 | 2.25 |
| **Ordinary jitter is not re-centred** | **1.33** | **2.21** |
| The same, waiting 20 ms for a quicker trip | 1.23 | 1.37 |
| Waiting 40 ms | 1.21 | 1.31 |
| Waiting 100 ms | 1.20 | 1.28 |

Re-centring had charged every frame for its own jitter twice. It now starts at a quarter of the usual width. What is left is mostly the frame's own trip, which no earlier packet can stand in for. The 1.20 is
`max_drift` times the age of the best trips, and the rarity of a trip near the least.

Waiting was also built, in `experiments/quicker-trip`. Two runs each of `no-messages --network` with 60 towers, on a busy machine:

| | Widest bound, median | Real alarms | Verdict's delay, median |
|---|---|---|---|
| **Judge at once** | 3.6, 3.9 ms | 14.2, 11.8% | 25, 38 ms |
| Wait 20 ms | 3.5, 3.5 ms | 14.4, 15.0% | 60, 60 ms |

It would spend 20 ms or more of a budget of 50 to gain a point or two, where [an estimate](likely.md) gains eighty for nothing. So the aim of 1.25 is missed, on purpose.
