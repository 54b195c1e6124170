# The last check of the fifth release's fixes

A tester who had made none of them recorded what clients sent and got at 42cc35b4, on four cores of a busy machine. Nodes were killed, paused, cut off and wiped.

| Run | Result |
|---|---|
| The outside checker's `faults` | 7.6M events were acknowledged and kept. All 51,099 violations were reported, at most 0.9 s late. |
| The same at 6df82510, beside five other clusters on those cores | Nothing was missed, but verdicts were up to 49 s late. |
| Upgrades from each of the four releases after `kill -9`, and a rolling one from 29ccf4dc | Held |
| Three random runs with counts, sums, stretches, changes of rules and clock steps | Held, but for two flags on reads by time inside a `skew` span |
| `test/blackbox -seed 7101` at 6df82510, run by another, on four starved cores | Failed: three `clear` spans of 1.54 s, just after all nodes had restarted, were too long. |

It found [one fault of order](../bugs/contest-out-of-order.md). TLS, the lab, `poll` and the loss of unsynced writes were not in it.

Two fixes were undone afterwards: those of [a late stretch](../bugs/late-stretch-cut-short.md) and of [a dead node's budget](../bugs/dead-node-caps-budget.md).

## Leads that nobody traced

Each showed once, in one of the last testers' runs.

- A count's report lines overlapped by 1.3 s, with no seal.
- A late `all` verdict named a group of one, while the other members were in a gap.
- One pair stayed `relay`.
- Backtests on several shards, with kills, gave one false `clear` and 23 doubts that did not end, in 90 groups.
- `explain` gave a late violation a length that ran past a change of rules.
- A late `proven` stretch of a count was dated after its cited intervals had ended.
- After an upgrade from 29ccf4dc, 2 of 40 good clocks that took small steps stayed in doubt.
- History reached 58 MB under `--disk-limit 8MiB`.
- With a million edges, a change of rules stopped saving for 5 to 7 s.

## A stall of the whole machine

In one run of the tests beside other heavy work, twelve tests of `verify` broke P3 in the same ten seconds, on twelve separate clusters. One of them took 10.2 s to start. So the machine or its disk seems to have stood still. The tests were not changed.
