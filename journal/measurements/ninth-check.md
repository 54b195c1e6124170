# A ninth check

[The eighth check](eighth-check.md) was repeated at 5947345d, apart from the work on the product, with `verify` and the upgrades. Later commits were not run. The traces of its findings are model-labelled.
Every run is listed, and none was repeated. The machine was never quiet: its 32 cores had a load of 45 to 157.

**No event or verdict was lost, no proof was false, and no violation lay in a clear span.** Four of eight `test/blackbox` runs and one of six `verify` runs failed.

## Runs of test/blackbox

| Seed | Shards | Upgrade | `-rate` | Cores | Events | Slowest report | Result |
|---|---|---|---|---|---|---|---|
| 8111 | 3 | Rolling | 100 | 4 | 504,946 | 2.1 s | **F** |
| 8104 | 3 | Rolling | 100 | 4 | 548,846 | 1.2 s | Held |
| 9101 | 1 | | 500 | 6 | 772,202 | 1.6 s | **G** |
| 9102 | 1 | Rolling | 200 | 6 | 681,894 | 1.7 s | Held |
| 9103 | 1 | From ddd3f41 | 200 | 6 | 591,094 | 1.5 s | **H** |
| 9111 | 3 | | 500 | 6 | 694,561 | 1.3 s | Held |
| 9112 | 3 | Rolling | 200 | 6 | 654,329 | 1.7 s | Held |
| 9113 | 3 | From ddd3f41 | 200 | 6 | 528,671 | 1.6 s | **H** |

Each had 16 faults, and a `-duration` of 10 s with an upgrade, or else 60 s. No rolling upgrade halted anything for over 1.3 s.
The eighth check did not record the rates of 8111 and 8104, so theirs may differ. Its faults D and E did not return.

### F: a count's stretch joined a long break (fixed)

A `possible` violation of `for: 60ms` spanned a break of 45 ms, or nine epsilons. [The earlier fix](../bugs/short-stretch-called-long.md#counts-had-it-too) measures a break from the last fall. If the event after the break was itself a fall, it was noted first, so the break had no length.

The break is now measured first (`TestALongBreakThatEndsInAFallPartsACountsStretches`). `check` on the run's events then changes 2 of that rule's 510 violations. The false one goes. And a true stretch of 130 ms gets its own proof, where it had been joined to the one that ended 33 ms before.

### G: history stretches a count's witness before all members have begun (open)

A count's witness ended at 636 ms, and the next began at 646. The last member began at 654. A range from 642.5 ms was given the first witness, which is true but lies outside it.

History takes a violation to last until its predicate's next verdict. But a count reports witnesses before all its members have begun, and other spans only from then, so nothing ended this one.
By the code, a report counts such a hole as violated too, even in `violated_least_ns`, and it can last as long as a member stays away. That was not run.
The run's 190 "missing" verdicts seem to follow from the extra one, at which the comparison stops. The three that it printed are the next of that predicate.

It was found too late to mend. The witness could carry its end, as a stretch under `for` does, or the hole could get a span.

### H: check finds a little more skew than ddd3f41 published (open)

Of about nine minutes of skew, summed over the predicates, `check` found 0.92 and 0.58 ms more than the cluster. Four spans were located, of 0.15 to 0.62 ms, each on a pair of HTTP towers and dated before the upgrade.
So the new judge appears to doubt what the old one did not, and published verdicts must stay. Why it does was not traced, and the check was not eased. `test/blackbox/from-release` therefore failed both times.

## Runs of verify

| Seed | Shards | With | Changes a second | Faults | Violations checked | Slowest | Result |
|---|---|---|---|---|---|---|---|
| 9201 | Default | | 24,000 | 26 | 243,455 | 5.5 s | Held |
| 9202 | 3 | | 23,000 | 30 | 222,557 | 2.1 s | Held |
| 9203 | 3 | `dead-member` | 6,000 | 25 | 138,492 | 3.0 s | Held |
| 9204 | 3 | `--upgrade-to` | 6,000 | 7 | 72,344 | 2.2 s | Held |
| 9205 | Default | `--upgrade-to` | 6,000 | 7 | 105,424 | 0.5 s | Held |
| 9206 | Default | 600 towers, `--no-uneven` | 1,174,000 | 9 | 5,145,419 | 40 s | **P3 broke 5,367 times** |

9203, 9204 and 9206 did not test P5. The nodes, load and checker shared 4 cores, and 12 in 9206.
That run fell behind after a storm, and further with each episode, as in [late-under-load](../bugs/late-under-load.md). All was decided in the end. No load between was tried, so the highest that holds is not known.

## Upgrades from the releases

The repository's upgrade tests passed for all three. The real binaries of 7f3e259 and ea9b131 were also killed under 24 HTTP senders, and this build opened their folders, on one shard and on three.
Each run had about 17,000 events. Events, earlier verdicts and cursors were kept, and each of about 1,500 true violations was reported once.

The first two runs on three shards failed by the script's mistake: it compared the order across shards, which [may differ on each reading](../../docs/cluster.md#shards). Two more, on new seeds, compared each predicate's order, and held.

## Promises that the eighth check's list lacks

It names these neither as checked nor as left out. This check added no test of them.

- **Silence:** seals, `retire`, a return with events from a gap, members that join or leave, and two holders of one name. Its `-silence` was not used here.
- **Verdicts:** the wait for a relay, false stamps, a costly rule delaying only itself, and independence of cores (`-unlike`), batching and indexes.
- **Clocks:** chrony's bounds, undone steps, stale wakes, paused nodes, contradicted offsets, and a start during an outage.
- **Clients:** 400, 410 and 413, filters, slow readers, staying with one cluster, and the SDK's allocations and order of admission.
- **The cluster:** damaged files, forming, a shard without a quorum, archives and lost time, and upgrades from the first two releases.
- **Tools:** `status`, `verdicts_total`, exit codes, `up` and `demo`. That `check` agrees with the cluster is checked, but not listed.
