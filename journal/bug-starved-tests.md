# Tests that timed out under the race detector

**Found by** the project's own test runs. `TestAFullShardKeepsWhatACopyNeedsUntilItsHomeIsBack` and `TestShardsThatForgetAtDifferentTimesRepeatAndLoseNothing` sometimes timed out.

**Cause.** Not shown for certain, since the timeouts did not recur. Both run several shards, so [the stuck importer](bug-importer-stuck.md), which is fixed, may have caused them. Starvation is
also likely: the first takes 24 s alone on two cores, which it keeps busy, and took 74 s when 32 tests ran at once. Each of its waits may take 60 s.

**Change.** `.ci/run` lets 12 tests of a package run at once under the race detector. No test's limits changed.

## Three tests that left the race step

Under the race detector, beside other packages, two tests that fill a disk budget gave up after their minute. Alone they take 14 s and 25 to 31 s, and the second took as long before this round's later fixes.
One `explain` also took over 8 s once. That did not recur in 192 runs, so its cause was not shown. All three now skip under `-short`. They run unchanged in the plain step.

`TestNamesAreForgottenInEveryShardAndMayRestart` once counted 52 violations of 56, with 12 tests at once on 8 cores. It did not recur in 60 runs, and is unchanged. Its `--retain` is 1 s, so a shard may have forgotten its own members before the copies came.

## A test that never ended

A run of CI hung for 30 minutes in the race step of `cluster/node`. Its log was cut, but showed that a serial test was stuck. Repeating those under load hung `TestRulesThatAShardRefusesAreReportedAndNotSpread`, 4 times in 4.
It posts 50,001 processes in one request. That takes 2 s, but over 12 s under the race detector, which is when the client gives up and sends it all again.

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

On two cores, `go test ./...` ran the fault tests beside the simulator and the oracle, and two were over 10 s late. On fewer than 8 cores those packages now take turns (`base/turn`). No test's limits changed.
