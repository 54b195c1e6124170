# Asking about relays

Runs are of 10 to 15 s on virtual machines of eight cores, with `--spread 3ms`. Each figure is one run, and a p99 is the worst that any load machine saw.
"Saved" is the events that all shards saved, for each one sent.

## Why so much crossed

With 2,250 towers of `scale` on six shards, edges account for 0.13 copies an event, and relays for 0.55. Each shard had about 270 relays. Counted over 5 s,
half of them were needed fewer than eight times, and hardly any more than 60 times. A need is for a few events. But a copy starts at a chunk, up to 512 events back, and then runs for its lease.

| Change, by itself | Saved | p99 ms |
|---|---|---|
| None: a lease of 1 s | 1.63 to 1.71 | 63 to 68 |
| Three shards in place of six | 1.46 | 69; at 9M/s they fell 2.5 s behind |
| A lease of 250 ms | 1.52 | 69 |
| A lease of 60 ms | 1.47 | 75 |
| A lease of 50 ms that grows with use | 1.46 | 70 |
| Questions, and a copy of what is needed four times in 250 ms | 1.19 | 51 |
| Questions alone | 1.13 | 47 |

A better cut was not tried: by geometry, the present one's borders are within about an eighth of a hexagon's.

## The design

A pair whose walk lacks a relay notes the question: does a chain lead from this event to that one? The leader searches outside the log. Each shard takes a *leg*
through the events that it has, and returns the stamps that it cannot follow. Only the answer is committed, so replicas still agree.

A leg stops only at HLCs, so it sees all that the walk would see. It gives up at a false stamp, an expired event or 4,096 events, and the relays are then copied as before.
At 9M/s a shard asked up to 870 questions a second. They took 4 to 6 ms, and 2.3 legs each.

I expected questions to cost delay, and nearly did not build them. In the first runs they saved some, though [not in the last](../measurements/scale.md#the-curve-with-splits-and-questions): an answer takes one commit however deep the walk, where copies take one for each ring.

## Why it is off by default

With `tidewell`'s messages, ten times as many, nine nodes and three shards at 2.4M/s hold a p99 of 100 to 160 ms by copying nearly everything (2.6 to 3.0).
With questions they mostly fell over 10 s behind, within seconds of the start, and did not catch up. No verdict was wrong.

| Policy | Runs of `tidewell` that held | `scale` at 9M/s saved |
|---|---|---|
| Copy only | 3 of 3 | 1.77 |
| Questions alone; or copy at 16 needs in 250 ms | 0 of 2 | 1.12 |
| Also copy for a pair that is 100 ms late (what the flag does) | 0 of 1 | 1.13 |
| The same with a lease of 1 s | 0 of 1 | |
| Copy at three or four needs, with leases of 250 to 1,000 ms | 2 of 5 | 1.21 to 1.33 |
| Ask nothing while walks are long. They read 12 to 29 events in `scale`, and hundreds in `tidewell`. | 0 of 2 | 1.14 |
| The same, and nothing for the first 12 s | 2 of 2 | |
| Ask only after 300 easy walks | 1 of 3 | 1.71: while relays are copied, only the long walks are seen |
| Ask nothing while walks are long, and drop no relay while a pair is behind | 1 of 3 | 1.19 |

A pair waits for one answer at a time, so one that needs many falls behind while the load ramps up. What I did not find is why going back to copies then fails to cure it.
My guess was that each join brings all events since the slowest pair's time, and so slows the rest; keeping every lease did not help. If the cause lies in the copying,
a long enough hiccup does the same without the flag. That is the next thing to find, and then to let a pair judge on while it waits.

## Hubs

`uneven` with 2,000 towers and three hubs, forced onto six shards:

| Load | Copies: saved, p99 ms | Questions |
|---|---|---|
| 0.6M/s | 5.9, 108 | 1.2, 57 |
| 1.2M/s | 6.0, 219 | 4.8, over 10 s behind |
| 2M/s | Over 10 s behind | Over 10 s behind |

One shard had 57 ms at 0.6M/s. So hubs still gain nothing from shards.

## On one machine

With `--shards 3 --cores 3 --network --spread 3ms --per-connection 50`, questions did not fall behind. Each figure is one run on a shared machine, and only compares.

| Load | Copies: saved, p99 ms | Questions |
|---|---|---|
| `scale`, 400 towers at 2,000 a second | 2.4, 172 | 1.35, 56 |
| `tidewell`, 400 towers at 1,000 | 2.9, 129 | 1.7, 63 |
| `tidewell`, 300 towers at 2,000, with `--delay 1ms` | 2.9, 72 | 2.0, 55 |
| `uneven`, 600 towers at 400 | 4.1, 84 | 1.8, 56 |

These are from before a waiting pair went on judging, so they do not show that the fault is gone: one machine may never have had it. The default stays until `tidewell` has been run again on nine machines at 2.4M/s.

## Asking by default

The flag is one that users can get wrong, so we tried again on the present judge. Three shards on three nodes of two cores took `tidewell --network` at 700 changes a second, and all nodes were stopped for 1.5 s. One run each:

| Policy | Saved | p50 ms | p99 ms |
|---|---|---|---|
| Copy only | 2.11 | 35 | 1,849 |
| The flag | 1.43 | 31 | 1,895 |
| Questions alone | 1.27 | 30 | 1,754 |
| The same, and a pair judges on after 50 ms in place of 1 s | 1.26 | 32 | 1,838 |

So one machine does not show the fault, even after a stall. **The question for separate machines:** does asking still fall behind with dense messages at 2.4M a second on nine nodes, and which policy does not?
That load needs more than 32 cores. Nine nodes of four cores and two load machines of eight are the fewest that repeat it.

Those machines did not hold 2.4M a second under any policy, copying included. At 1.2M, with 1,200 towers on three shards, one run each:

| Policy | Saved | p50 ms | p99 ms |
|---|---|---|---|
| Copy only | 2.90 | 44 to 56 | 156 |
| Questions alone | 1.17 | 42 to 51 | 797 |

So questions meet the aim of 1.3 with dense messages too, and their tail is five times as long. That fits a pair that waits for one answer at a time, and judges on only after 1 s.
Once a shard was seconds behind, half of its walks' time went to reading chunks back from disk, and listing what pairs lack took half a core.

The [two remedies](../../experiments/asking/README.md) then fell 9 to 13 s behind. **Those runs show nothing.** So did copying, on the very build and load that had held ten minutes before: five nodes and a load machine had come to lose 28 to 44% of their time to their hosts.
We should have repeated that control before trying the second remedy. The flag stays, and off, until they have been tried on steadier machines.
