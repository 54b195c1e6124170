# From the judge to the subscriber

Figures are from a shared 32-core AMD EPYC machine at a load average of 20 to 200. The same code varied twofold, so they serve only to compare.
Micro benchmarks are the best of several runs, and cluster runs are single unless two are given.

## Storms

`storm` has 7.2M true violations a second, and did not finish. We first blamed zstd and the referee, which were busy. The cause was how the rate was measured.
Only single verdicts were counted, by calendar second. So each second began with 100,000 of them, and since unlikely ones fold apart, with up to twice that.
They all lay in the first 14 ms or so of event time. The burst delayed the towers' frames, which widened their bounds, which made more alarms.

| Option | Outcome |
|---|---|
| Take the rate over 100 ms | Not built. It folds a burst of 10,000 that never reaches 100,000 in a second. |
| Estimate the rate from the first few violations of each fold | Not built. Violations that come in bunches would keep a rule folding long after its storm. |
| Count equal state hashes in the join | Not built. That is an upper bound, and folding needs a lower one. |
| **Count what is judged inside folds, over a sliding second** | Kept. It is exact, and never folds below the rate. |

Folds are searched only until each sixteenth of a second has its share of 110,000, and the rest of their time is passed over. The share must be by the tick:
with a quota for the whole second, the first burst would leave the window at once and come back every second. A predicate's own rate is a leaky bucket, for the same reason.

| | Alarms published | p99 |
|---|---|---|
| Before, 9 s of load | 2,537,000 | 11.5 s, and the towers fell behind |
| After, 14 s of load | 453,000 | **160 ms** |

A second run, on later code, missed nothing but did not count: its towers ran 396 ms late, and the p99 was 1,061 ms.
The judge's mean cost hardly moved: 530 and 573 ns an interval, and 1,050 and 1,143 with bounds 4 ms wide. The gain is that the work is even, and that little is published.
With wide bounds a storm still needs more than a core. With no messages either, no fold can become proven, so none saturates; that was not measured.
For `no-messages` the judge went from 1,116 to 721 ns. **That profile is still not held** under `--network` at the full load: on this machine it fell 8 to 10 s behind, and no run counted.

**Near misses.** About 4% of true violations are marked unlikely, so the time that they wait in a fold sets the p99. At 60% of the `no-messages` load it was 127 ms, and the worst 1,028.
A fold now ends within 20 ms of a violation whose estimated gap is under a 64th of the two bounds' widths, which is about the estimate's p99 error. Its gain on a cluster was not measured.
Each likely violation still ends a fold, so there is about one fold for each. Publishing a fold at its start would mend that, but claims time that is not judged.

**The referee was wrong about folds on a remote cluster.** With `--cluster`, two of ten runs near the storm's rate missed 4 and 289 violations. Five such loads hid nothing
against `fold: false` in the detector alone. The referee learnt the cluster's time from each verdict's `from`, and a fold's may be 100 ms before the violation that it cites.
It now learns from single verdicts only, and three more runs missed none.

## What a verdict costs

A verdict is 590 bytes of JSON, and 24 in the log. The floor is about 0.6 µs: 0.1 each to build, log and decode it, 0.15 for the text, and 0.15 to copy that to a socket.
Under `tidewell --network` the serving node took about 6 µs, of which zstd was half.

| ns to compress; bytes left | Writes of 1.4 KB | 8 KB | 64 KB |
|---|---|---|---|
| zstd, fastest | 4,499; 145 | 2,176; 76 | 1,604; 58 |
| S2 | 857; 223 | 747; 139 | 736; 108 |
| **Snappy's framing** (kept) | 849; 224 | 742; 140 | 690; 110 |

70,000 verdicts a second are then 8 MB/s, on links of 40 or more. Snappy is as quick as S2, and other languages read it. zstd stays for curl.
The client asks for neither over loopback, except under `--network`, which should pay what a network costs. Sending the log's own records, for the client to
expand, would cost the node about 0.2 µs. It was not built: it needs a table of predicates for each stream, and helps no reader but ours.

| Change | Before | After |
|---|---|---|
| Times written eight digits at once, and fixed words not scanned for escapes | 405 ns | 261 ns |
| Reading a verdict, which made a JSON decoder to pass over `likely` | 3,213 ns | 1,085 ns |

**The target of 1.3 µs is not met.** These parts add up to about 1.3 µs before the socket with no compression, and 2 with it, and a loaded node's caches are colder.
Logging is still serial, at about 0.3 µs a record. A `clear` record is about 12 bytes, and finds its predicate's slot for the violation that follows, so merging the two was not built.
Passing over a verdict costs a narrow subscriber 4.5 ns.

**Encoding once.** Followers with the same filter and coding share a feed once they reach the same cursor, so decoding, JSON and compression are all done once. A cache of single lines
was not built, since JSON is under a third of a follower's cost. At about 64,000 verdicts a second, a node with one follower took 2.3 cores either way.
With ten more it took 3.36 and 3.25 before, and 2.66 and 2.79 after. With several shards, cursors may seldom coincide; that was not measured.

## `check` and HTTP

Both had fallen to about 120,000 events a second. Text senders give every stamp its time, and between healthy clocks most receipts bring an HLC that is a little ahead.
Each started a search for a chain, in case epsilon is lowered later, on the one goroutine that saves. Those searches now have a budget of their own, shared by the shard's processes.
A small system is searched as before. Under load such chains are sampled, as they already were once the general budget had run out. Chains that are early by more than epsilon are followed as before.

| Change | Gain |
|---|---|
| That budget, with the trace split into blocks uncopied and offsets checked on all cores | `check` from 157,000 to 1.19M events/s |
| Keys tried in the sender's last order, and numbers read with no loop | Parsing and framing a 430-byte event, from 1,681 to 1,185 ns |
| Times in our own form, and quoted numbers, read directly | 1,463 to 1,181 ns in one comparison, and 1,736 to 1,681 in another |
| Blocks of 16 MB, not 4, so that a frame has 65 events | `check` from 1.1, 1.5 and 1.8M to 1.7, 2.3 and 2.5M, for 160 MB more |
| Varints read with no loop | Within the noise |

Checking offsets on all cores was then dropped. It cost 340 ns an event in cache misses, and two cores have none to spare. A stamp is now first compared with the
lowest bound that its sender has ever reported, which needs no read of the sender's events. That trusts the time in the stamp.

| Events a second, on the same cores | First release | Now | Target |
|---|---|---|---|
| `check` | 0.80M | 1.74M; at best 2.5M on a shorter trace | **3M, missed** |
| `http` | 524,000 | 411,000 to 535,000 | **1M, missed** |

The HTTP benchmark made its text on one core while it was timed, and now does so first. Its twelve senders wait for each answer, which leaves a quarter of the nodes' cores idle.
Bodies of 2 MB gave 717,000 and 789,000, and 48 senders 738,000 and 744,000; the benchmark was left as it is. Every replica pays about 1.5 µs an event, of which much is
by the frame: each is a key frame that names its senders again.
