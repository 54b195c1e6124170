# Tests that timed out under the race detector

**Found by** the project's own test runs. `TestAFullShardKeepsWhatACopyNeedsUntilItsHomeIsBack` and `TestShardsThatForgetAtDifferentTimesRepeatAndLoseNothing` sometimes timed out.

**Cause.** Not shown for certain, since the timeouts did not recur. Both run several shards, so [the stuck importer](bug-importer-stuck.md), which is fixed, may have caused them. Starvation is
also likely: the first takes 24 s alone on two cores, which it keeps busy, and took 74 s when 32 tests ran at once. Each of its waits may take 60 s.

**Change.** `.ci/run` lets 12 tests of a package run at once under the race detector. No test's limits changed.
