# Tests that timed out under the race detector

**Found by** the project's own test runs. `TestAFullShardKeepsWhatACopyNeedsUntilItsHomeIsBack` and `TestShardsThatForgetAtDifferentTimesRepeatAndLoseNothing` sometimes timed out.

**Cause.** Not shown for certain, since the timeouts did not recur. Both run several shards, so [the stuck importer](importer-stuck.md), which is fixed, may have caused them. Starvation is
also likely: the first takes 24 s alone on two cores, which it keeps busy, and took 74 s when 32 tests ran at once. Each of its waits may take 60 s.

**Change.** `.ci/run` lets 12 tests of a package run at once under the race detector. No test's limits changed.

## Three tests that left the race step

Under the race detector, beside other packages, two tests that fill a disk budget gave up after their minute. Alone they take 14 s and 25 to 31 s, and the second took as long before this round's later fixes.
One `explain` also took over 8 s once. That did not recur in 192 runs, so its cause was not shown. All three now skip under `-short`. They run unchanged in the plain step.

`TestNamesAreForgottenInEveryShardAndMayRestart` once counted 52 violations of 56, with 12 tests at once on 8 cores. It did not recur in 60 runs, nor in 120 later ones with 12 at once on 4 cores, and is unchanged. Its `--retain` is 1 s, so a shard may have forgotten its own members before the copies came.

## A test that never ended

A run of CI hung for 30 minutes in the race step of `cluster/node`. Its log was cut, but showed that a serial test was stuck. Repeating those under load hung `TestRulesThatAShardRefusesAreReportedAndNotSpread`, 4 times in 4.
It posts 50,001 processes in one request. That takes 2 s, but over 12 s under the race detector, which is when the client gives up and sends it all again.

A profile shows nothing quadratic in it: a process costs about 40 µs, of which the judge takes under a third.

It now skips under `-short`, and runs unchanged in the plain step. The rig's requests have a deadline, so that one such test cannot take a whole run.

## One process for each test

Tests that share a race detector slow each other, however many cores are idle. With 12 at once on 32 cores, `cluster/node` took 574 s, and four of its tests had to run alone.
With a process for each, three at a time on 8 cores, all 198 passed in about 8 minutes. `.ci/run` now races the six slowest packages in that way. No test's limits changed.

## Racing only what can race

The race step took 1,041 s of CI's 21 minutes. Only about 15 of the detector's 590 tests give it more than one core, yet nearly all ran under the race detector, at about ten times their cost.
Wall times from a busy machine pointed at the wrong tests, so each was measured by its CPU time, in a process of its own. About 100 slow ones with one core now skip under `-short`.
The slowest of the others play fewer seeds there, as do the oracle, the shard and `explain`. Under `-short` alone, those four packages fell from over 790 s of CPU to about 230 s. The plain step still runs all in full.

Cutting seeds blindly loses paths. Coverage of the tests with several cores showed that `-short` missed 131 of their blocks, mostly for bad clocks.
With all seeds of the test of sleep, and the join's clock in the future, it misses 54 of 8,212. It also turned out that no test of the detector gave counts or `for` several cores. One does now.

## Two cores

On two cores, `go test ./...` ran the fault tests beside the simulator and the oracle, and two were over 10 s late. On fewer than 8 cores those packages now take turns (`base/testload`). No test's limits changed.

## From half an hour to 17 minutes

On two cores `go test ./...` had grown to 29 min 38 s, with 2,990 s of CPU. `detect` ran into Go's limit of 10 minutes, and `node` took 592 s. The aim was 15 minutes.
A fresh clone then took 17 min 25 s and 1,660 s of CPU, so **the aim is missed**. That run lacked the last change below, lost a minute to a flaky click, and had one test of 185 s that had taken 33 s.
Each figure is of one run, on two cores of a busy machine. Packages often ran beside another, so the rows are rough.

| Change | Before | After |
|---|---|---|
| GOGC 400, on four tests of `detect`, which restores after every event. 1600 gained no more, and 800 is used. | 3.0 s | 1.8 s |
| That, and a tenth of the seeds under eight cores: `detect` | over 600 s | 238 s |
| The same: `shard`, `explain` | 185 s, 50 s | 60 s, 4 s |
| A tenth of the seeds: `oracle`, `sim` | 184 s, 68 s | 23 s, 14 s |
| Five tests of `node` at once, since they mostly wait | 592 s | 337 s, 378 s |
| Chromium without its own toolbar and omnibox, for a small test of the page | 17 s | 6 s |
| The next release by a linker flag, not a build tag | the shard and its importers compiled again | one link |

The oracle's early seeds that once found a bug are now listed, so that they still run. `.ci/run` plays all seeds on any machine.

**What failed.** `verify`'s tests look as if they wait, but each cluster uses most of a core. Three at once, under the CPU profiler, stalled for good: the test process relays all their traffic,
and had 617 runnable goroutines on its two threads. With eight threads the same three passed, and the slowest verdict took 0.45 s. Five at once missed the 10 s limit even so. It keeps the eight threads, and one test to a core.

**Not done.** Compiling CEL again is 11% of the CPU of both `detect` and `oracle`. A cache in the product would save about 20 s of the whole. The oracle's profile is otherwise flat, and a quarter of `node`'s is system calls.

## Flakes that two cores showed

| Test | Cause | Mended in |
|---|---|---|
| `TestPageLeadsFromAnAlertToTheEvidence` | Probably that the map lost its centre when its size changed, which `TestPage` now shows | The page |
| `TestStampsGetTheirReadingsFromChunksThatAreReadAboutOnce` | A worker that was held up read ahead over chunks that others had fetched | The export |
| `TestPageLeadsFromARangeOfTimeToItsEvidence` | It read a page that was being left | The test |
| `TestPageGivesABadClockOneRow` | Its click hit a verdict below the tab, as it does if a list moves between the aim and the press | The test |
| `TestAlertmanagerHearsOfAnEpisodeThroughFailovers` | The first poll may tell of a violation from the status, with no cursor yet | [Alerting](alert-without-cursor.md) |
| `TestRecoveryTimesEveryFault` | It took the latest verdict to be one from early in the outage | The test |

## What the race detector missed

Coverage under `-short` reached 415 of the 447 lines that start a goroutine or take a lock, though the tests of `store`, `track` and `web` were not in that run. The commands were the large gap, since the end-to-end tests start
an ordinary build. `.ci/run` now gives eight of them a racing one, and found no race. Still not raced are the demo's goroutines, the ferry's giving up on a question, and a node's word to its peers that it is behind with late frames.

**Second reading of the idle relay's test.** Its wait of 2 s only makes sure that the copying has stopped, and no limit moved. But the up to 200 events of that wait counted as skipped, which eased the lower limit by as many. They are now added to that limit.

## Two tests that timed the machine

`TestABackupUnderLoadThatLosesANodeRestoresAPrefixAndGoesOn` once gave 2,334 violations of 2,334, but another list. A new placement of restored shards was suspected. But a sleep of 7 s before the resend gave that in both cases, on one node too: four violations were `possible` and not `proven`.
Their intervals were open at the backup, and [a violation waits only 5 s for its proof](../../docs/verdicts.md). The test now leaves out the certainty of those that had begun, and were not closed, at one of its two pauses. That was 319 of them, which the oracle still audits. It passes with 7 s in both pauses.

`TestAfterASplitAStandingViolationIsGivenOrCalledExpired` filled its budget, by 750 requests in turn, inside a wait of one minute. History expired at 13/16 of the budget, as it should, after 31 s on a busy machine. The requests are the same, but the minute now begins once all of `--disk` has been sent.

**Under the race detector,** `TestAReplyReadsLittleMoreHistoryThanItHolds` gave up after its minute on a busy host. Alone it passed, in 88 s and 16 minutes of CPU. It now skips under `-short`, and still runs without the detector.
Whether it was as dear at bc6d8532 is not known: that run had not ended after 100 s, its build included.
