# `lab replay` exited 0 with nothing to compare

**Found by** an independent test of the offline tools.

**How it showed.** A folder with `run.json` and no `schedule.jsonl` replayed with status 0, even under another seed.

**Cause and fix.** A missing original was only mentioned. A missing schedule is now an error, with status 2, once the replay has been written.

**Test.** `TestAReplayWithNoScheduleToCompareFails` in `test/e2e`. **Cost.** None.
