# Open: saved events become a `gap`, and are never judged

**Found by** [a second reading of the tests](tests-changed-at-the-switch.md) that changed with the judge. The contract says "Whatever is saved is judged", and allows only a refusal in its place.

**How it shows.** The time is a `gap` or lost time, and its violations are not reported. None of it is `clear`, and the events stay saved.

| When | Test that expects the `gap` |
|---|---|
| A restore from archives of different moments, across nested splits | `TestARestoreAcrossNestedSplitsHidesNoViolation` |
| Such a restore leaves a copy ahead of its home | `TestACopyThatIsFarAheadHasAGapUntilItCanGoOn` |
| A copy comes from time that has expired in the shard that takes it | `TestACopyFromTimeThatHasExpiredHereIsLostTime` |
| The new judge takes over, and its fold is longer than the last that the old one saved | `TestAFoldAcrossTheSeamCitesNoSavedViolationAndLeavesNoTimeClear` |

**Test.** Only the last is marked, since it is quick and needs no cluster. The row stands until all four are judged. No fix was tried.
