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

## Two cores

On two cores, `go test ./...` ran the fault tests beside the simulator and the oracle, and two were over 10 s late. On fewer than 8 cores those packages now take turns (`base/turn`). No test's limits changed.
