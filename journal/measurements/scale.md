# Measuring on separate machines

The aim was the `scale` profile on 3, 9 and 18 machines of eight cores, and Tidewell with one tower on each of 50 and then 1,000 machines.

[docs/scale.md](../../docs/scale.md) has the results. Every figure here is one run of 10 to 45 s.

## Getting the machines

| Asked of the VM provider | Answer |
|---|---|
| 38 machines of eight cores; then 10 cores in all; then seven machines of one core | Refused, ten minutes apart |
| Two hours later: 3 of eight cores and 50 of one; then the 3 alone; then 2 of one core | Refused, ten minutes apart |
| 2 of one core again | Started |
| 51 more | 18 of them did not start |
| 25 more | Refused |
| Ten minutes later 6, then 43, then 898 more | Started |

A cluster may have 1,000 machines, counting those that failed or were given back. That left 948 towers and three monitors.

## What the machines showed

| Seen | Cause | Change |
|---|---|---|
| Nine nodes at 4.5M/s were over 4 s behind, twice, while nine others had a p99 near 100 ms. | One slow machine led a shard. A leader waits to apply each round of copies, so its two quick followers starved. | An outpaced replica hands over the lead and exports nothing. The same machines then had 79 ms. |
| At 4M/s on three nodes, p99 was 5.8 s with one shard, over 7 s with two and 0.85 s with four. At 2.4M/s it was 447 ms with one and 126 ms with two. With 20,000 towers on 18 nodes, 12 shards gave 610 ms and 24 gave 329 ms. | Part of a shard's work stays on one core. The three-node runs were on different machines. | A large node gets a shard for every two cores. |
| One-core towers ran 28 ms late at p99, with 5,000 packets a second each way. | A datagram cost tens of microseconds. | A worker rests ten times as long as its sending took. They then ran 1.7 ms late. |
| Load machines with one worker fell 4 s behind at 0.7M/s. | It also had to send. | One more worker. |
| The audit called 24 of 268,178 alarms proven without evidence. | It looked only at an interval's closing event. An event inside had tighter bounds, and proved all 24. | The audit looks at every event of the interval. |

Tried and dropped:

- Spacing a node's entries at a third of the commit time, to save packets. It halved the entries, but p99 was 183 against 77 ms with 32 towers,
  and 352 against 126 ms at 2.4M/s on other machines.
- Two hands for each replica in place of eight. A typical load machine saw 230 against 184 ms at 10M/s, in runs that a late generator spoiled.
- A curve on one-core nodes. Three had a p99 of 150 ms at only 0.4M/s, and nine fell behind at 1.8M/s.

## What limits three large nodes

At 4.5M/s three nodes fell behind while using only half of their eight cores, so we looked for a serial part. The same program (6174536) ran at 4M/s on two sets of machines,
with profiles, execution traces and socket statistics.

| | First set | Second set |
|---|---|---|
| p99 | Over 10 s, in both runs | 80 ms; 66 ms at 3M/s |
| Detecting, for each entry | 0.8 to 1.0 ms, which is a fifth of each shard's time | 0.4 ms |
| Machines idle | About half | A quarter |
| Queued for a peer | 2 to 16 MB, always on one machine's links | |
| Width of the bounds between nodes | 2 to 8 ms to that machine, 0.7 to 1.1 ms between the others | |
| One plain TCP stream between two machines | Not measured | 156 to 260 MB/s, and 47 to 192 MB/s while each sent to both others |

Our first guess was the ticks: a predicate that is behind goes on once for each commit, which is slow on a slow network. But on the first set the two shards that one machine led
had also applied only half as many entries as the others, and their proposals were being repeated. So that machine's tunnel was the likely limit. A leader of two shards sends about 60 MB/s at this load.
Four streams to a peer carried only about 40% more than one, so more connections were not built.

On the second set no single part stands out. The detector and decoding take about half of a node's CPU, system calls an eighth, and hands that wait for work a tenth. The kernel and the tunnels take another two cores.
**The choice of machines moves the result more than any change that we tried.**

## The curve, three times

p99 in ms, from runs of 20 s, each column on its own machines. The last is [below](#the-last-curve-in-full) in full.

| Nodes | Intervals/s | About c944a36, bounds 2.5 to 4 ms | 4b37907, bounds 3 to 3.8 ms | 206c8ed, bounds 4 to 7 ms |
|---|---|---|---|---|
| 3 | 1.5M | 52, 64, 84 | 60 | 83 |
| 3 | 3M | 143, 156, 170 | 144; 157 on two shards | 175 to 365, and one fell behind |
| 9 | 4.5M | 130 | 57 to 64, by load machine | 103 |
| 9 | 6M | 189 | 82 to 140 | 909 |
| 9 | 9M | 218 | 126 to 147 | Fell behind |
| 18 | 9M | 129 | | 120 |
| 18 | 12M; 13.5M | 250 | | 373 with a crash |
| 18 | 18M | Fell behind | | The nodes kept up; two load machines did not |

The last column is worse on three and nine nodes, so we suspected the fixes to clock doubts that lie between. Alternate runs at 3M/s on one set of machines gave a p99 of 620, 196 and 175 ms
at 6174536, and 270, 339 and 365 ms at 206c8ed. The medians were 85, 55 and 46 against 91, 75 and 86. So most of the loss is the network's, since 6174536 had 66 ms an hour earlier, and some is probably ours:
more of the widest frames now wait for a second measurement. That was not traced, and the fixes stay because each removed a wrong answer.

## The last curve in full

Eighteen nodes of eight cores held **9M intervals/s with a p99 of 120 ms**, and 13.5M/s through a node's crash with 373 ms. The aim, 40M/s from 20,000 processes
with a p99 of 100 ms, is **not met**. No run in this section reported a wrong verdict. [Towers](../../benchmarks/README.md#a-process-for-each-tower) has the runs with one machine for each tower.

The machines are AMD EPYC virtual machines whose speeds differ by up to two times. Their traffic passes through tunnels that use their own cores, and a
round trip takes 2 to 3 ms. Clock bounds were 4 to 7 ms wide there, against 0.07 ms over loopback, so **under 1% of alarms were proven and a fifth were real**
at 2,000 changes a second. The detector then has far more messages to follow. A better network should do better; none was tried.

`skewmon bench --profile scale --towers N --spread 3ms --subscribers 4 --ramp --warmup 10s --duration 20s --seed 7`, with 2,000 changes a second at each tower, on up to eight load
machines. Nodes have default settings and `--disk 7GiB`. The code is 206c8ed. Each figure is one run. Unless a row says so, nothing was missed or refused, and under 0.01% of the time was uncertain.

| Nodes | Intervals/s | Shards | p50 ms | p99 ms | Worst ms | Events applied for each one sent | Cores a node |
|---|---|---|---|---|---|---|---|
| 3 | 1.5M | 2 | 25 | 83 | 150 | 1.6 | 2.9–3.0 |
| 3 | 3.0M | 4 | 69, 75, 86, 91 | 175, 339, 365, 270 | 1,485 | 1.9 | 3.9–4.7 |
| 3 | 3.0M, on a third set of machines | 4 | | **Fell over 10 s behind** | | | |
| 3 | 4.0M | 4 | 138, 2,265 | 1,410, 4,989 | 6,463 | 1.8 | 3.8–4.8 |
| 9 | 4.5M | 6 | 34 | 103 | 389 | 1.9 | 2.0–3.8 |
| 9 | 6.0M | 6 | 49 | 909 | 4,547 | 1.8 | 3.0–3.8 |
| 9 | 9.0M and 11M | | | **Fell over 10 s behind** | | | |
| 18 | 9.0M | 12 | 44 | 120 | 379 | 1.9 | 2.4–3.7 |
| 18 | 13.5M | 18 | 59 | 1,359; 127 to 201* | 1,818 | 1.9 | 3.5–4.2 |
| 18 | 18M† | 24 | 82 | 3,537; 223 to 368* | 4,522 | 1.9 | 3.7–4.5 |

\* One to three load machines made their changes 0.4 to 3.9 s late, and that counts as delay. The range is what each of the others saw.
† A load machine could not make all its load, so the benchmark does not count the run.

At 0.5M/s a node, capacity is linear, while p99 rises from 83 to 120 ms. By the highest load that counts, against the 3M/s of three nodes, nine held 67% of linear and eighteen 75%.
**The machines matter as much as the load:** on a set with bounds of 3 ms, three nodes held 4M/s at 80 ms (6174536). The limits are the slowest machine's links, and the copies along shards'
borders, which nearly double the work when bounds are wide.

On 18 nodes:

| Load | Intervals/s | p50 ms | p99 ms | Worst ms | Applied for each sent |
|---|---|---|---|---|---|
| 6,750 towers, with a leader that is also a clock reference killed for 3 s | 13.5M | 61 | 373 | 1,520 | 1.8 |
| 6,000 towers with the rates and bursts of `uneven`, and no hubs | 9.0M | 42 | 101 | 365 | 1.5 |
| 20,000 towers at 500 a second† | 9.8M | 59 | 3,095; 131 to 152* | 3,983 | 1.3 |
| 20,000 towers at 800 a second† | 15.9M | 73 | 2,830; 162 to 197* | 3,635 | 1.3 |

## The curve, with splits and questions

The aim, 40M/s with a p99 of 100 ms, is **not met**, and was not tried: the load machines could make only 22M/s. All runs are of 10 to 15 s on one set of machines, with [questions](../decisions/questions.md).
Each figure is the p99 in ms of the worst load machine. The builds differ by others' changes to the judge too, among them the join for large topologies, which came after the first column.

| Nodes | Intervals/s | First build with questions | With the join, and copies for late pairs | The last build, which docs/scale.md gives |
|---|---|---|---|---|
| 3 | 3M | 56 | | 74 |
| 3 | 4M; 4.5M | 82 | | 2,103 |
| 3 | 5M | 106 | | |
| 9 | 9M | 80 | 117 | 219 |
| 9 | 12M | 150; 111 on six shards | | Fell behind |
| 9 | 15M | 885 | | |
| 18 | 18M | | | 293; 2,314 |

The later columns are worse. Whether the machines or the code are to blame was not found, since the builds were not run in turn. One suspect is the rule that copies for a late pair: near
the limit it turns a hiccup into more work, and the slow runs saved 1.5 to 1.6 events for each one sent.

| Three nodes grown to nine, with 6,000 towers | Before | While growing | After |
|---|---|---|---|
| First build with questions | 5M/s at 190 ms; a run at 4M/s fell behind from its start | 41 s at 3.6M/s; 509 verdicts over 10 s late | 9.6M/s at 215 ms; 12M/s at 210 ms |
| Last build, copies only | 3.6M/s at 1,095 ms | 38 s at 2.4M/s; 34 verdicts over 10 s late | Fell behind at 8.6M/s |

A split itself took about 0.2 s. The time goes to moves, in which a new replica replays its ancestors' log on a node that is judging other shards. It should copy a checkpoint.

## The runs with 948 towers

Both offered 1.21M intervals/s, and the towers made it.

| Nodes | Packets a second, each way | What happened |
|---|---|---|
| Default settings, two shards | 18,000 to 38,000 | Leaders kept falling. About 1.4M events were applied, of 73M. Two nodes were still asking for a flush every 5 ms, since the pacer counts only the batches that arrive. |
| `--least-flush 60ms`, added for this, and one shard | 17,000 to 25,000 | Over 30 elections in 50 s. About 2.9M events were saved, of 58M. One node held 1,892 connections, and over half of its batches had no frame. |

So the flush interval is not the whole cause. The guess is that clients which hear nothing dial every node and probe, which keeps a full network
full; Raft's messages share that network and have no priority. This was not confirmed, and is not fixed. Neither record was audited. With 300 towers at the same
total rate, a node had 8,000 to 9,000 packets a second and held.

The benchmark counted both failed runs as good, because a machine with one tower awaits no verdict. It now fails a run whose events are not saved.

## One machine is no substitute

`scale` with 1,200 towers and 300,000 intervals/s, for 10 s, on 14 cores that other work held at a load average near 100:

| Nodes | Shards | Made by the generator | p99 | Missed or wrong |
|---|---|---|---|---|
| 3 | 2 | 300,000/s | 65 ms | 0 |
| 9 | 6 | 209,000/s | 3.7 s | 0 |
| 18 | 12 | 91,000/s | 10.9 s | 0 |

In the last two, the generator itself ran 3.6 and 10.1 s late, because the nodes took its cores. They show only that 18 nodes form a cluster and
answer rightly.

## Packets between towers

Towers on different machines talk by UDP. Each message was sent, and the receiver then drew whether it was lost, so `scale` would have sent ten
times the messages that it uses. The sender now draws, and a worker sends at most every 0.2 ms. This came from reading the code; its effect was not timed.

## Checking a record with no true clock

With one tower to a machine, every pair spans two machines. The benchmark's referee then cannot see a missed violation, a chain through a third tower,
or a false `proven`. So an audit, now `skewmon verify --audit`, reads the saved events back, applies the four tests to every two matching intervals, and compares.

To see that it can fail, a copy of it falsified some verdicts of a 12-tower run as it read them: it dropped some, promoted some to `proven`, and invented
some. It then reported 683 missed, 51 proven without evidence, and failures of each of tests 2, 3 and 4. On the untouched record it agreed with all 5,474 alarms.

## Asking again, with the calm path

Does capacity still grow with nodes? Nine nodes of eight cores and their load need over 100 cores, so one machine cannot say. Three and nine are compared on the same machines. Eighteen are tried only if nine reach 18M/s.

At 2b82dd9b, with six load machines, each row is one run of 10 s. None had a wrong or missed verdict. Three of the nine nodes lost 10 to 22% of their time to their hosts.

| Nodes | Intervals/s | Shards | p50, p99 ms | Saved for each sent | Cores, MB of the busiest |
|---|---|---|---|---|---|
| 3 | 4M | 4, the default | 59, 149 | 1.8 | 4.6, 1,140 |
| 3 | 4M | 1 | 49, 113 | 1.0 | 3.7, 630 |
| 3 | 7M | 4 | Fell behind | | |
| 9 | 9M | 12 | 116 to 149, 460, on the two load machines that we read. Three gave no result in time. | 2.1 | 4.8, 1,707 |
| 9 | 15M | 12, with and without `--ask-relays` | Fell behind | | |

**The default made too many shards.** Its 350 processes a shard dated from a judge that used one core. One shard now holds 2,000 towers on two, so every size of node now needs 1,500 for another shard, as small nodes already did.

**That went too far.** We had compared only three nodes. At 5947345d nine nodes then got three shards, and fell over 10 s behind at 9.6M/s in three runs of three, while twelve shards [kept up](../../docs/scale.md#the-curve) in all three.
One shard applied at most 4.7M/s on eight cores, and with copies each of three must apply more. A second shard costs the copies, but further ones cost little. So the old rule is back, except that three nodes keep one shard up to 2,000 processes.
Three nodes with four shards were not run at 5.8M/s. Growing under load, and a node at half speed, were not measured again.

## Figures before the second release

Published at 605195b, one run of 10 s each:

| Nodes | Intervals/s | Shards | p99 ms | Events saved for each one sent | With `--ask-relays`: p99 ms | Events saved |
|---|---|---|---|---|---|---|
| 3 | 3M | 4 | 92 | 1.7 | 74 | 1.1 |
| 3 | 4.5M | 4 | | | 2,103 | 1.6 |
| 9 | 9M | 12 | 158 | 1.8 | 219 | 1.2 |
| 9 | 12M | 12 | | | Fell seconds behind | 1.6 |
| 18 | 18M | 24 | 287 | 1.8 | 293; 2,314 | 1.2; 1.5 |
| 18, with a node killed for 3 s | 18M | 24 | | | 1,969 | 1.8 |
| 18, with 20,000 towers at 1,000 a second | 20M | 24 | | | 304 | 1.1 |
