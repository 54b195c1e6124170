# Sharding a rule over all processes

**This is not built.** One shard still copies every member of an `all` rule, count or sum. Here are its cost, a model of two cures, and what stands in their way.

## What it costs now

Three nodes shared three cores with the load: 450 towers at 250 changes a second, for 6 s, three times in turn. No verdict was wrong or missed. With 9 shards the towers ran up to 122 ms late, so those delays only compare.

| Rule | Shards | Thousands of events saved a second, with heartbeats | p99 ms | Seconds that a node spent adding frames | And in the count's judging |
|---|---|---|---|---|---|
| Neighbours | 1 | 148, 160, 157 | 79, 72, 45 | 0.58, 0.66, 0.67 | |
| | 4 | 176, 184, 193 | 110, 164, 104 | 0.72, 0.82, 0.76 | |
| | 9 | 175, 175, 173 | 259, 205, 283 | 0.64, 0.51, 0.48 | |
| `at_least` | 1 | 147, 155, 153 | 49, 44, 51 | 0.51, 0.63, 0.63 | 0.56, 0.55, 0.58 |
| | 4 | **250, 283, 256** | 103, 124, 146 | 0.84, 1.01, 1.03 | 0.34, 0.27, 0.23 |
| | 9 | **249, 263, 249** | 372, 212, 319 | 0.74, 0.86, 0.71 | 0.67, 0.36, 0.42 |

So the cluster saves 1.7 times the events, where borders cost 1.15 to 1.2. The worse cost is that the owner's log takes all of them, and one core judges them. **More shards add nothing to what such a rule can take.**

We first measured on a lone node, with 900 towers at 400 a second. One shard had a p99 of 360 to 660 ms, and five of six runs on 4 and 9 shards fell over 10 s behind. That was not the price of copies: adding all frames took 7% of the node's time.
A lone node's bounds are 25 to 100 ms wide, and judging the count took 63 to 76%. It is a case of [late-under-load](../bugs/late-under-load.md), and a warning: where a count is dear, the search is, and no design below shares that out.

## Options

| Option | What goes to the owner |
|---|---|
| **Bounds, then whole frames** | For each 0.1 ms, a shard sends the sum of each member's heaviest state within the reach, as the judge's sieve has it. The owner copies all frames of a flush in which the parts add up to the limit. |
| **Bounds, then states** | The same, but it fetches only the states that weigh anything there. |
| **Only states that weigh** | A shard sends those at once. There are no bounds, and no second round trip. |
| Each shard judges its share of the limit | Nothing, while all are below their share. But the benchmark's count needs 19 where the mean is 9, so one of nine shards is at its share of 3 over half of the time. |
| Keep the members on one shard | Nothing, and that shard saves everything as before. |

## A model of the first three

[`experiments/sharded-counts`](../../experiments/sharded-counts) has 4,800 members on nine shards for 2 s, with 500 changes a second each, or 5 if slow. The reach is about 0.25 ms on loopback, 4 ms on a network, and 10 ms for unmeasured clocks.
*Near* is 3.2 deviations above the mean, as in the benchmark, or 1.5 if slow. Each cell has those three reaches, for seed 1. With three seeds, the fetched states always gave exactly the true violations.

| Rule | Flushes that bounds do not rule out, % | States fetched after bounds, % | States that weigh, % |
|---|---|---|---|
| Plain `all`, far from holding | 0, 0, 1 | 0, 0, 1 | 88 |
| Count, limit 5 times the mean | 0, 5, **100** | 0, 0, 0.2 | 0.2 |
| Count, near | 22, **100, 100** | 0, 0.2, 0.2 | 0.2 |
| Count, near and slow | 6, 7, 7 | 0, 0, 0 | 0.2 |
| Sum, limit 1.5 times the mean | 0, 0, **100** | 0, 0, **99** | 99 |
| Sum, near | **100, 100, 100** | **99, 99, 99** | 99 |
| Sum, near and slow | 5, 50, 96 | 29, 86, 98 | 99 |

The bounds take 90 to 160 kB/s in all, against about 25 MB/s of frames.

**We had guessed that bounds would rule out nearly all time. They do not, where states are briefer than the reach.** A member then counts with the heaviest of several states, and the benchmark's own count is never ruled out on a network.
So the design that leaves the judge's input whole gains nothing for that rule. Sending only the states that weigh removes 99.8% there, and nothing for a plain `all` rule or a dense sum. Only bounds with single states serve all the rules that can be helped, and nothing helps a dense sum near its limit.

## Why neither was built

The arithmetic is easy, and the model shows it exact. But the judge takes more from a member's events than its weight, and each of these has given wrong verdicts before:

| It also reads | So a shard would have to send |
|---|---|
| Every member's clock, for the reach and for who is to blame for skew | A summary of its clocks, before the reach is known that its bounds depend on |
| Every received stamp, for early messages and for walks | Its signs of skew. Walks through members would become [questions](asking-about-relays.md). |
| Gaps, errors, silences, restarts, joinings and leavings | All of them, in step with the bounds |
| Late members' events, against everyone's of that time | Old states on demand, for as long as any are kept |
| Pages that are decoded from a key frame, with no `seq` missing | A new form of copy, whose holes are no `gap`. The same process may also be copied whole for a pair. |

That is a second kind of input for `column`, `counts`, the ferry and the checkpoint, with a gate for upgrades. We could not have tested it against true time and faults before this release, and a false `clear` is worse than a limit.

Whoever builds it should begin with counts, and send only the states that weigh, with a watermark and a summary of clocks for each shard. That needs no fetch, and so adds no delay.
