# Open: after a split of the second release, reports call kept verdicts expired

A tester found it at 29ccf4dc. `/v1/verdicts` gave all 60 violations from before the split. The report counted 30, with an `expired` note.

A pair's past is reported by the half that has the pair, and that release's child dropped what it inherited. The parent still has it, but does not know that its child lacks it. No fix has been tried.

`TestAReportCountsWhatWasKeptAcrossTheSecondReleasesSplit` is expected to fail.
