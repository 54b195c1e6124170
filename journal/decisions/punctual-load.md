# Keeping the load and the simulated network on time

Figures are from 12 cores of a shared 32-core AMD EPYC virtual machine: two for each node, and six for the load. Each is one run of 4 to 8 s, and the same code varied up to twofold.

## The problem

`tidewell --network` never counted on those cores. Packets left 4.6, 4.8 and 5.8 ms late at p99, where 2 is allowed, and the towers ran 5, 17 and 28 ms late.
The load used only 4.3 of its six cores, so the trouble was in bursts. Late packets also widen the clock bounds, which makes more alarms, and so more work for the nodes.

A flush of 600 connections takes about 22 ms of CPU: for each, 13 µs for the write, 5 in the SDK, 9 in Go's scheduler and 10 for a courier's nap.
The towers' changes take two cores all the while. So a flush needs over 5 ms of the other four, whatever is done. The question is who waits.

## What was tried

| Change, each on top of the last | Network late at p99, ms | Towers late at p99, ms |
|---|---|---|
| None | 4.6, 4.8, 5.8 | 5.0, 17, 28 |
| Couriers and workers keep their processors while they nap. The nodes' courier reads its own sockets. A cheaper referee. | 4.0 | 2.6 |
| The same with three couriers; with the kernel's usual time slices; with locked threads and no prefetching | 4.5; 4.4; 3.6 | 1.9; 2.9; 3.4 |
| **A client that flushes also delivers what is due** | 2.0 | 2.4 |
| Two couriers for the clients, not six | 2.8 | 2.7 |
| The same with two, or three, processors fewer (dropped) | 1.7; 1.1 | 18; 58 |
| **The heap is touched before the load starts** | 1.1, 1.4 | 4.0, 4.7 |
| Later, once the nodes took turns with their clients' flushes | 0.6, 0.7 | 2.2, 2.4 |

- **Lost processors.** A goroutine in an ordinary system call gives up its processor, and then queues behind the 600 that a flush has woken. I expected that to be the whole cause.
  Mending it helped the towers, and hardly the network. The relays between nodes queued there too, and so delayed the commit of that very flush.
- **Delivering what is due.** A simulated write was cheap for the client and dear for the courier, so the clients outran the couriers. Now they flush no faster than packets leave, as they do
  without `--network`. That moves the wait from the network to the tower. It is not hidden, since a delay counts from the change's scheduled moment, but it no longer widens the bounds.
- **Fresh memory.** The first touch of a huge page took 5.3 ms, against 0.06 for one that the host had already backed. The referee's heap grew throughout a short run.
  Nodes pay the same while their heaps grow, so short runs on such a machine have a worse tail than long ones.
- **A mistake.** The first trial had a p99 of 535 ms. The couriers had raised GOMAXPROCS, so the benchmark took the cores to be plenty, and made its workers spin.
- **Another.** The workers were no longer locked to their threads, which gained nothing here. On 32 cores that made them [3 ms late](../measurements/lower-shares.md#the-mend).
- **Waking readers by courier.** A client waits out a reply's trip on a Go timer, which can be a millisecond late, and that is not in `network_late_p99_ms`. With a courier's alarm instead,
  p99 was 102 and 105 ms, against 90 and 81, and no better with 12 towers. It is kept in [experiments/delivery](../../experiments/delivery).

The referee's JSON decoder took 4.9 µs a verdict. A reader for the one usual layout takes 0.9, and leaves any other line to the decoder. A test compares the two on mutated lines.

## The generator at the peak

A change took 0.9 µs with 500 towers on a core, of which 0.33 is the SDK's `Set`. Most of the rest is cache misses, since a tower has some 4 KB of state.
Changes cannot be grouped by tower, as each must be made at its own moment. Prefetching, and not looking at messages that will be lost, gave 0.93 to 0.75 µs in one comparison and nothing in another.

On another machine of 32 cores, with 24 for the load, in three alternating runs:

| Offered | Made before | Late at p99, ms | Made after | Late at p99, ms |
|---|---|---|---|---|
| 10M/s | 6.8, 9.7, 9.9M | 3,039, 181, 118 | timed out, 10.0, 9.9M | 66, 41 |
| 15M/s | timed out, 12.6, 13.8M | 1,730, 1,034 | 12.0, 12.6, 13.8M | 1,638, 1,121, 495 |

The host was short of CPU in the first run of each. The one node, of eight cores, held neither load, so the SDK's buffers and the referee's truth grew throughout, which slows the generator.
**It makes 10M a second, but too late to time a peak there, and it does not make 15M.**

Reading mail was a seventh of the workers' time there, and at that size nearly half the towers have a neighbour on another core. So a trial had each sender set a bit at the towers that its message will reach.
On five workers, a change went from 2.50 to 2.34 times the cost of its `Set` in `peak`, and from 2.56 to 2.68 in `tidewell`. That is within the noise, so it is kept only as an experiment. It was not tried on 24 cores.
