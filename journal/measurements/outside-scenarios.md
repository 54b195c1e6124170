# Outside scenarios at 5947345d

Two suites that use only the public SDK, HTTP and the command line were run on 5947345d: 160 scripts that each reproduce a bug of the second release, and a checker that plays faults under load
and compares every verdict with true time. Neither is in this repository. No run lost an acknowledged event, gave a false proof or left a true violation in `clear` time, but for the stated limit of two holders below.
A trial of the scripts just before found [one wrong answer](../bugs/recovered-path-undoes-steps.md), which that commit fixes.

## Left open

- **Many bad clocks cost far more than in the third release.** With 80% of 600 clocks bad, on 3 cores, the cluster saved about 45,000 of 100,000 changes a second, and never caught up. The third release kept up on as many
  cores until its nodes were killed, though it then gave 95 `clear` spans under skew, and hid a violation. That is one run of each. In a profile on 6 cores, 32% of a node's time was `workerpool.(*Pool).help` itself, and 18% was under `(*pair).hear`.
- **On saturated cores, good clocks come into doubt.** `faults` left 226 true violations `uncertain` for skew, `sharded` 4,335 and `storm` 2. The examples from the first two are of the hub, late in its 8 s cut-off.
  No repeat showed it, and the cause was not found.

## The scripts

141 of 160 passed, seven at once on 3 cores.

| Failed | What they do | Why |
|---|---|---|
| 3 | Grow a cluster from a node without `--peers` | Now refused. They pass with the changelog's step. |
| 4 | Change rules while a shard is away | Now 503. They pass with `--without-shard`. |
| 3 | Change a rule to or from `over: all` | It now needs a new name. |
| 1 | Resend expired events | Now 410. It causes no doubt. |
| 1 | Hold a name twice, the older holder silent | A limit: `clear` until it is heard, and then a `gap` |
| 1 | Contradict an `offset` before or after its verdict | A limit: certainty then depends on the order |
| 3 | Use good clocks under slow nodes, under frozen nodes, or after a contradicted `offset` | [Limits](../bugs/clock-limits.md): they stay `uncertain` or `possible` |
| 3 | A slow relay, an early cursor, and 16 changes of 40,000 edges | Starved of CPU. Each passed once more, on 4 cores of its own. |

## The checker

The nodes and the checker shared 3 cores of a busy machine, unless a row says 6. There are 600 towers, or 5,000 in `storm`. A scenario holds only if every true violation is reported within 10 s.
Each failure was repeated at most once, and both runs are here.

| Scenario | Changes/s | Result | Longest delay, s |
|---|---|---|---|
| `steady` | 300,000 | Held | 0.2 |
| `ramp` | Up to 1.2M | Held | 0.2 |
| `overload` | Up to 1.8M | Held, but no change was refused, so it did not test refusal | 0.4 |
| `slow` | 100,000 | Held | 0.6 |
| `pause` | 100,000 | Held | 4.7 |
| `grow` | 50,000 | Held | 1.1 |
| `split` | 40,000 | Held | 4.8 |
| `audience` | 50,000 | Held | 1.7 |
| `long`, cut from 26 minutes to 10 | 50,000 | Held | 1.7 |
| `disk` | 100,000 | Held | 3.7 |
| `disk-cut` | 100,000 | Held | 7.4 |
| `disk-churn` | 30,000 | Held | 0.7 |
| `soak` | 300,000 | Late for about a minute, while its cores had no idle time | 16.5 |
| Again | | Held | 1.7 |
| `faults` | 300,000 | 226 of 806,372 left `uncertain` | 6.3 |
| Again, on 6 cores | | Held | 5.5 |
| `sharded`, 6 nodes | 100,000 | Late. 4,335 of 297,642 left `uncertain`. One start during that doubt was not cited as sent, as a clipped one is not. | 23.7 |
| Again | | Late, with all reported | 27.2 |
| `storm` | 25,000 asked, about 1,000 made | Late. 2 of 50,066 left `uncertain`. | 290 |
| Again, on 6 cores | 25,000 asked | Held | 7.6 |
| `clocks` | 100,000 | Never caught up, and `Flush` timed out. 4,467 of 156,652 left `uncertain` with no skew to excuse it. | 135 |
| Again, on 6 cores | | Late. 45 of 169,805 left so, 42 of them beside the outage. One `clear` span under skew. | 24.7 |
| `outage` of 30 s | 300,000 | Late, with all reported | 11.4 |
| `churn` of 500,000 names | 30,000 | Late, with all reported. One read ended with `expired`, under `--retain 20s`. | 14.4 |
| `stray` | 100,000 | The lone node exits, as it now should, which the checker counts as a death. The rest held. | 0.5 |
| `sabotage` | 50,000 | Failed P1 to P4, as it must | |

The `clear` span in `clocks` lasted 31 s, from when the load stopped until the backlog was saved. One clock drifted away and back at five times `max_drift`, and by its formula agreed with its partner at both ends.
That fits [a clock that is wrong only between measurements](../../internal/judge/README.md#what-cannot-be-caught), but its events were not kept, so it is an inference.
A clock that kept right in between has the same readings and measurements at both ends, and there `clear` is owed.
A second reader agreed with that twin, but not that it settles this span. A wall clock that strays from its steady one shows that in its events, and nobody can now look.

It was then forced on a real node. A Go sender was cut off for 8 s, while its clock drifted 15 ms away and back at five times `max_drift`. If it made events meanwhile, the 4 s in which it was over epsilon out were `skew`.
If it was idle, as in that span, the time was `clear`, and its export had no event in those 8 s. So that is the twin.

For `disk` and `disk-cut` the checker's observer was taught that events resent after a seal are shown again. Their `--disk` of 32 MiB is no longer a hard limit, so the three disk scenarios no longer fill a disk.
