# The closing check

The promises were checked once more from outside, with a checker written from the public contract alone. It shares no code
with `skewmon verify`, the oracle or the detector. The machine was shared, with a load average of about 75 on 32 cores at first.

## The checker

`test/blackbox` runs the real binary as three nodes. Fourteen SDK towers and six HTTP towers, three of those with `offset`s, change
channel at rates that follow Zipf's law, with bursts, and exchange stamps. One tower is only a relay. Clocks are up to 1.5 ms out, and one
runs 40 ms fast for 3 s in every 20. The rules are one over neighbours and one `all` rule.

After a kill of each node to take its backup, each round of faults has, in a drawn order: a kill, a clean restart, a freeze, a wipe, an old copy, a wipe and an old copy while a second node is
frozen, and a kill of all three. A follower takes its cursor to another node twice a second, and each node is asked every 10 ms for the newest
acknowledged event. The record has every event's true time and vector clock. Afterwards it is compared with each node's events and
verdicts, and with `skewmon check` on the export.

| Seed | Shards | Code | Faults | Events | True violations | Slowest report | Result |
|---|---|---|---|---|---|---|---|
| 90101 | 1 | 8fe7acf | 8 | 628,575 | 494,080 | 3.5 s | Broke: second fault below |
| 90102 | 3 | 8fe7acf | 8 | 523,703 | 411,575 | 1.8 s | Broke: first fault below |
| 90102 | 3 | with the first fix | 8 | 506,654 | 413,284 | 1.6 s | Held |
| 90103 | 1 | with the first fix | 24 | 742,769 | 546,554 | 3.4 s | Held |
| 90104 | 2 | d528c92 | 8 | 187,082 | 121,687 | 1.9 s | Held |
| 90105 | 1 | ac7caeb | 16 | 325,329 | 212,882 | 2.2 s | Held |
| 90106 | 3 | ac7caeb | 16 | 359,917 | 227,892 | 1.1 s | Held |

A seed fixes the order of faults and the draws, not their timing, so a rerun is weaker evidence for a fix than its unit test.
In the runs that held, the only true violations left `uncertain` involved the bad clock. Up to two `skew` verdicts a run fell on good clocks. The one that
was looked at lasted 1 ns, as a pair that narrowly fails the epsilon test does.

## Faults found

**A bad clock was forgiven while every node was down.** Restarted nodes have new reference clocks, so frames made during the outage get no
bounds. The detector read "no bounds" as "no offset", although it had measured that clock 40 ms fast a moment before. In an outage of 2.5 s it
published 74 `proven` violations that never happened, missed 642 true ones, and cited 92 that were not causally consistent, since a long
search for a chain trusts corrected times. It takes a skewed clock and a full outage together.
A clock whose measurement lapses now keeps its last offset plus its steps, and those frames wait for a fresh measurement like coarse ones.
Tests: `TestABadClockStaysBadWhileNothingMeasuresIt` and the two after it.

**An `all` rule's certainty depended on batching.** For 2 of 1.2 million violations the cluster said `proven` and `check` said `possible`. Only an
interval's newest event was compared with the third member's start. If that was a close with looser bounds, the proof from an earlier
heartbeat was lost. Both answers were true of the world. Earlier events now count too: `TestAWideProofDoesNotDependOnWhetherItsCloseWasSaved`.

**Partly fixed: a bad clock that starts during an outage.** Its first frames have no bounds and no earlier offset, so they look like those of an HTTP
sender. In a hand-written trace with a clock 8 h fast, the predicate began 8 h ahead and published nothing, even once the clock was right and
measured. The first bounds now undo a start that is over a second fast, and that trace gives its violation. With a clock 40 ms fast, another trace
still gives a `proven, declared` violation for states that were 10 ms apart. A likely cure is for the SDK to give such frames a floor far in the past, which
leaves a one-sided bound. That turns `proven, declared` into `possible` for good clocks too, and was not tried then.
[Clock bounds](clock-bounds.md#events-that-nothing-measured) tells how it was fixed, which also replaced the first fix above.

## The rest

| Check | Result |
|---|---|
| A script of about 300 HTTP and command-line assertions, on one shard and on three: fields, 400, 409, 410, 413 and 503, filters, cursors, each `uncertain` reason, `/via/`, a false stamp, silence, retention, a rule change, another rules file at restart, and `check`'s exit codes. It is not kept. | All held at 8fe7acf, and on one shard at ac7caeb |
| `verify`, seed 880131, three nodes, 27 faults, at 8fe7acf | Held; slowest report 5.2 s |
| `verify`, seed 880977, nine nodes, 24 faults, at 8fe7acf | Held; 5.3 s |
| `verify`, seed 881313, nine nodes, 12 faults with moves, at 8fe7acf | Held; P5 not tested |
| `verify`, seed 882718, three nodes, 11 faults, at ac7caeb | Held; 5.3 s |
| `lab run` of `matching.yaml` with seed 4711, replayed on fewer cores | Schedule, results and report identical |
| The README's commands and snippets; the demo on two cores, ended with Ctrl-C | Worked, and left no process or file. Python was run from `PYTHONPATH`. |
| `go test ./...` in a fresh clone at 9d93cdb | Passed, in 56 s on 14 cores |

## Not checked

- Separate machines, partitions and power loss, other than as `verify` simulates them on one.
- High load: these runs had about 10,000 events a second or fewer. The outside checker never met a 429, so P6 rests on `verify`.
- Storm folding, TLS, alerts, the live lab, systemd and macOS, beyond the repository's own tests.
- The outside checker asks that every true violation be reported. That every merely `possible` one is reported too rests on the oracle.
- `pip install ./clients/python`, which could not fetch its build tools here.
