# After a split of the second release, reports called kept verdicts expired

A tester found it at 29ccf4dc. `/v1/verdicts` gave all 60 violations from before the split. The report counted 30, with an `expired` note.

**Cause.** A pair's past is reported by the half that has the pair, and that release's child dropped what it inherited. The parent still has it, but cannot know that its child lacks it.

**Fix.** A report or a read by time first asks the shards. The ancestors of such a child then answer for its pairs too, until its own verdicts begin to expire (`node/lookback/unkept.go`).
Both now give all 60. `TestAReportCountsWhatWasKeptAcrossTheSecondReleasesSplit` shows it.

The note stays from the start of any violation that stood at the split, since one shard has its start and the other its end. It also stays once anything has expired, or after a further split.

**Cost.** One more round trip for such questions, in a cluster that has split.
