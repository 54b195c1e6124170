# What the checkers excuse

29ccf4dc passed its checks, and testers then showed about a hundred bugs. So someone who had not written the checkers read their excuses.
*Needed* means that a test failed with the excuse turned off. *By reading* means that it was not tried.

## The oracle

| Excuse | Outcome |
|---|---|
| `hidden`: a violation may be clear under a slewing clock on a slow network | **Removed** |
| No time is checked within 2 s of a node's step | **Removed** |
| A violation may be missed while the nodes are wrong and a clock is unmeasured | **Removed** |
| A returning member's coarser bounds | Went with [its bug](bug-coarse-member-spoils-proof.md) |
| `seemsToOpen`: a slow clock dates an opening before a doubt | **Narrowed** to the error that it had before the doubt |
| `honest`, `misleads`: a false proof by epsilon between unmeasured clocks | Needed. It is [what cannot be caught](../docs/clocks.md#what-cannot-be-caught). |
| `misdated`, `placedBeside`, `vouchesAnew`, held frames, a backlog's wait, a step on slow nodes, a part of a group | Needed. [Their reasons](oracle-weather.md) stand. |
| A violation may go unreported within 2 s of a node's step | Needed. It may no longer be clear. |
| `noticeable`, `inherits`, a `from` raised after a restart, a proof missed after a late relay | Needed |
| Under `for`, `clear` for under epsilon beside a doubt, and a second verdict that brings a proof | Kept, by reading. The first must be clear without `for` too. |
| An `all` rule may be clear while a member is unknown | Kept, by reading: another member can rule it out. |

## `test/blackbox`

| Excuse | Outcome |
|---|---|
| `check` may lack a witness of an earlier incarnation | **Removed.** It hid [a bug](bug-check-differs.md). |
| A decided range may gain a count's witness, or list one that has ended beside a longer one | **Removed.** The first hid [a bug](bug-witness-missing-by-time.md). |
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
| P5 passed until one clock was twice epsilon from true time | **Narrowed** to the true skew between the members: [epsilon for a measured verdict](../docs/verify.md#what-it-allows). `TestNothingIsDecidedOnClocksOverEpsilonApart` plants 50 µs more. An allowance for a clock that breaks `max_drift` is needed: at eight times that, on a path of 2.5 ms, 5.5 ms of skew was briefly `clear` and `measured`. |
| `misled` | Kept, by reading. It needs clocks that truly broke epsilon. |
| `--audit` passes an unreported violation that is still open, or within 100 ms of a doubt | Kept, by reading. It has no true clock. |
| Bounds may be 1.42 times the least round trips | Kept. [The narrower ones were unsound.](bug-short-pause-of-a-node.md) |
| The referee misplaced early spans | [Mended before](missed-at-the-start.md) |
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
| `verify` with the narrower P5, and trial faults | **Passes.** A clock that drifted or restarted 8 ms fast, on a path that then slowed, did not show [the lapse](bug-measured-skew-lapses.md), with or without messages. A cut of 10 s with a slow return was not [taken for skew](bug-cut-link-taken-for-skew.md). The trial fault was dropped. |
| `--audit` and the referee | Not run on it. Their new checks catch planted faults. |

Neither failure is owed to an excuse that was removed here.

On today's code that `test/blackbox` run passed. An earlier one, which shared 3 cores with another cluster and the oracle, failed on five `clear` spans that were too long, near 4 s.

## The outside checker

[Its scenarios](outside-scenarios.md) bite again with other settings. They ran on 3 cores.

| Scenario | Setting | Result |
|---|---|---|
| `overload` | An SDK buffer of 2 KiB | 5.4M of 6.2M changes were refused, and all held. |
| `disk-cut` | `--disk` and `--disk-limit` of 12 MiB | Nodes answered 429. All 41,494 violations were reported, but **987 took 10 to 11.3 s.** Alone on those cores, 4,429 took up to 13 s. Saving nearly stops for 6 s as the cut senders return to a shard past its limit. [One cause](bug-full-shard-expires-slowly.md) is fixed. |
| `disk`, `disk-churn` | The same | Not run |
