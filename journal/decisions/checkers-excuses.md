# What the checkers excuse

29ccf4dc passed its checks, and testers then showed about a hundred bugs. So someone who had not written the checkers read their excuses.
*Needed* means that a test failed with the excuse turned off. *By reading* means that it was not tried.

## The oracle

| Excuse | Outcome |
|---|---|
| `hidden`: a violation may be clear under a slewing clock on a slow network | **Removed** |
| No time is checked within 2 s of a node's step | **Removed** |
| A violation may be missed while the nodes are wrong and a clock is unmeasured | **Removed** |
| A returning member's coarser bounds | Went with [its bug](../bugs/coarse-member-spoils-proof.md) |
| `seemsToOpen`: a slow clock dates an opening before a doubt | **Narrowed** to the error that it had before the doubt, and [later](#the-second-reading) to `possible` |
| `honest`, `misleads`: a false proof by epsilon between unmeasured clocks | Needed then. [Now](epsilon-proves-only-histories.md) only a false `offset` misleads. |
| `misdated`, `placedBeside`, `vouchesAnew`, held frames, a backlog's wait, a step on slow nodes, a part of a group | Needed. [Their reasons](oracle-weather.md) stand. |
| A violation may go unreported within 2 s of a node's step | Needed. It may no longer be clear. |
| `noticeable`, `inherits`, a `from` raised after a restart, a proof missed after a late relay | Needed |
| Under `for`, `clear` for under epsilon beside a doubt, and a second verdict that brings a proof | Kept, by reading. The first must be clear without `for` too. |
| An `all` rule may be clear while a member is unknown | Kept, by reading: another member can rule it out. |

## `test/blackbox`

| Excuse | Outcome |
|---|---|
| `check` may lack a witness of an earlier incarnation | **Removed.** It hid [a bug](../bugs/check-differs.md). |
| A decided range may gain a count's witness, or list one that has ended beside a longer one | **Removed.** The first hid [a bug](../bugs/witness-missing-by-time.md). |
| A count may join a break of five epsilons | **Removed.** It is held to four, like other rules. |
| Any `skew` on good clocks was only counted | **Removed.** A span of over 100 ms fails. |
| A backlog's long span, a repeat after skew or a change of rules, a count's other witness, a hole before all members begin | Kept. Two runs used them 365, 68, 2 and 2 times. |
| A start or end cut by a partner's true skew, a shard's long span after an outage, a sliver in a report, a count's skew after a member ends | Kept, by reading |
| The third release's certainty, and 2 s of halt in an upgrade | Kept, by reading. Its proofs must still be true. |

## `verify` and the benchmark

| Excuse | Outcome |
|---|---|
| `verify` did not look for `clear` time inside a violation that was reported | **Removed** |
| `--audit` took every file for a history | **Removed.** Only the first is one. |
| A `--spread` past epsilon excused all `skew` | **Narrowed** to pairs whose clocks were over 4 ms apart |
| P5 passed until one clock was twice epsilon from true time | **Narrowed** to the true skew between the members: [epsilon for a measured verdict](../../internal/testbed/README.md#what-it-allows). `TestNothingIsDecidedOnClocksOverEpsilonApart` plants 50 µs more. An allowance for a clock that breaks `max_drift` is needed: at eight times that, on a path of 2.5 ms, 5.5 ms of skew was briefly `clear` and `measured`. |
| `misled` | Kept by reading, and [later](#the-second-reading) **removed** |
| `--audit` passes an unreported violation that is still open, or within 100 ms of a doubt | Kept, by reading. It has no true clock. |
| Bounds may be 1.42 times the least round trips | Kept. [The narrower ones were unsound.](../bugs/short-pause-of-a-node.md) |
| The referee misplaced early spans | [Mended before](../bugs/missed-at-the-start.md) |
| It read no `clear` span | **Mended,** for a sample of pairs and for each rule over all towers: `TestAClearSpanMayNotReachIntoAViolation`. That adds one subscriber to the load. |
| `likely_found_share` could pass 1 | **Mended.** It divided alarms by violations, and a count's violation has several witnesses: `TestAViolationWithTwoWitnessesIsFoundOnce`. |

`verify` also takes one ended `gap` of a dead member for all its pairs. A second reader found that as strict as the documented form allows: the old check demanded spans that are no longer published.

## The suite

`.ci/run` plays all seeds, and runs without the race detector the tests that `-short` skips. Three flakes were mended in their tests (6989e2ab, 22fb6819, 4e0fc607). Only their stated reasons were read.

## Can they fail on 29ccf4dc?

| Checker | Result |
|---|---|
| The oracle | Fails: a false proof, in `TestAKeptPlaceExcusesNoLatenessInAProof` |
| `test/blackbox -seed 1 -rate 500 -duration 40s` | Fails: 1,300 verdicts whose certainty does not follow from the evidence |
| `verify --seed 1` | **Passes.** It has no count, `for` or change of rules. |
| `verify` with the narrower P5, and trial faults | **Passes.** A clock that drifted or restarted 8 ms fast, on a path that then slowed, did not show [the lapse](../bugs/measured-skew-lapses.md), with or without messages. A cut of 10 s with a slow return was not [taken for skew](../bugs/cut-link-taken-for-skew.md). The trial fault was dropped. |
| `--audit` and the referee | Not run on it. Their new checks catch planted faults. |

Neither failure is owed to an excuse that was removed here.

On today's code that `test/blackbox` run passed. An earlier one, which shared 3 cores with another cluster and the oracle, failed on five `clear` spans that were too long, near 4 s.

## The outside checker

[Its scenarios](../measurements/outside-scenarios.md) bite again with other settings. They ran on 3 cores.

| Scenario | Setting | Result |
|---|---|---|
| `overload` | An SDK buffer of 2 KiB | 5.4M of 6.2M changes were refused, and all held. |
| `disk-cut` | `--disk` and `--disk-limit` of 12 MiB | Nodes answered 429. All 41,494 violations were reported, but **987 took 10 to 11.3 s.** Alone on those cores, 4,429 took up to 13 s. Saving nearly stops for 6 s as the cut senders return to a shard past its limit. [One cause](../bugs/full-shard-expires-slowly.md) is fixed. |
| `disk`, `disk-churn` | The same | Not run |

## The second reading

A review of bc6d8532 found that the checkers had become stricter, but that some promises had become weaker. Each excuse was taken out, to see what failed.

| Excuse | What failed without it | Outcome |
|---|---|---|
| P3: after a late request "the 10 s begin at its next" | A saved violation had no verdict | A bug: [late-request-waits](../bugs/late-request-waits.md) |
| A limit: a slower message "ends the doubt" | A true violation was `clear` | A bug: [slower-message-ends-doubt](../bugs/slower-message-ends-doubt.md) |
| Folds "hide nothing" | Stretches lay in a `gap` | A bug: [full-disk-drops-stretches](../bugs/full-disk-drops-stretches.md) |
| A skip for a false `proven` in `/v1/state` | It showed in 10 runs of 10, in its other test | [Fixed](../bugs/state-before-its-verdict.md). Both tests assert. |
| `verify`'s `misled` | Nothing | **Removed** |
| `seemsToOpen` | None of 200 days each of `clocks`, `foul` and `nodes`, so I nearly removed it. But two days that a test keeps, 83029 and 700069, failed. | **Narrowed** to `possible` verdicts. It covers a limit: a right clock that opened the state before the doubt sends the same events, and is owed the violation. |
| `sumUpNothing`, in five tests | Only their counts of verdicts, which are one for a member by default | Each runs on both paths. No bug was hidden. |
| `excessDrift`: up to another epsilon, for a second's drift beyond `max_drift` | `TestCrashDuringSkewSpike`, at once: 5.003 ms were `clear` and `measured`, at ten times `max_drift` | **Narrowed** to 100 ms of drift, and 1 ms at most |
| `Sometimes`, for `late-under-load` and `full-before-upgrade` | Nothing: the first plays in log time, and the second showed in 8 runs of 8 | They must show. |
| `Sometimes`, for [nested-restore-lacks-violations](../bugs/nested-restore-lacks-violations.md) | Not tried. It shows in about 1 run of 4, for an unknown cause. | **Kept.** It is the only such mark. |

I had expected `excessDrift` to go altogether, but it covers a limit. Take a clock that gains 0.2 ms too much between two replies, and a good one whose path is 0.2 ms slower for that frame. They leave the same bounds.
P5 asks for `uncertain` only where *measured* skew is over epsilon, and `verify` knows only the true skew. With the narrower allowance that test passed three times, and so did drifts of 5 to 10 ms a second on paths of 1 and 2.5 ms, once.

Day 67 of `nodes` failed as `missed`, a check that never had an excuse here. Two nodes are an hour slow in it. That was not traced, and [no longer shows](../measurements/fresh-seeds.md#after-the-seventh-releases-changes).

### Two checks of `test/blackbox` that were wrong

| Check | Why it was wrong | Its replacement |
|---|---|---|
| A span is longer than a second only if its first second was *saved* late | After all nodes were killed, events were saved in time and judged late. An earlier study timed four such spans: they were read 2.6 to 3.6 s after their first second, so they were past time. | It also passes if no violation of *any* predicate got past that second within another, and it ends within a second of when one did. |
| A report's line with no `undecided_ns` is final | A count's next witness may be dated in time that is known to be violated. Only the note says so, as the manual does. | A count's line may lack just the violations that are dated inside the note. Its other figures are checked as before. |

To go by when the long span itself was read would have been simpler, but a judge that sits on a span makes it late too. To skip every line of a noted report would have dropped most reports of the present.
Each replacement has faults planted on both sides of its edge. One foreign verdict in a range also made the checker miss the next 152, and now counts once.

### Answers that the contract changed

| The contract's sentence | Check | Change |
|---|---|---|
| "Epsilon proves only in a history" | `test/blackbox` | It demanded such proofs of HTTP pairs, and so failed 31,968 times in one run. It now forbids them under every rule, unless an upgrade was yet to come. |
| The same | `verify --audit` | It allows them only between events that were sent as histories, and no longer asks how late those were. It compares offsets, which had passed as epsilon. `TestOnlyTheFirstFileIsAHistory` went with that. |
| "With one sign, violations are still reported, and `clear` rests on bounds alone" | `test/blackbox`, on `check` | Good clocks may be `skew` unless all are measured at the time. Their violations are still owed. |
| The same | `TestDoubtFromBeforeARangeHoldsInIt` | Its backtest doubts both pairs of an early message's receiver. |

`check` on the export used to be compared with the cluster: the same witnesses, and the same time in skew. Two judges differ in both. So its verdicts, `clear` spans too, now get every check against true time that the cluster's do, and only pairs on good clocks must agree.
Three more of its answers are allowed: an `all` rule is `clear` while another member rules it out, a count cites a witness again to end a proof inside it, and a pattern's pair ends with whichever member ends first.

The mended checker found three bugs: [a lost proof](../bugs/unbounded-member-spoils-proof.md), and violations that [the cluster](../bugs/late-relay-hides-violations.md) or [`check`](../bugs/fast-peer-hides-violations.md) hides. So it fails on seeds 7101 and 7102. Two more of its complaints about `check` on seed 7102 are not traced: 41 spans of `skew`, each of over 100 ms, between measured clocks, and 3.5 ms with no verdict between two `possible` witnesses of 70 members. No run since has had a span that needed the allowance for a lagging judge.
