# The page named a count's healthy members

A tester found it in Chromium, at 29ccf4dc. With three of eight members at fault, the row named the first three of the group, and all eight dots were red.

**Cause.** Rows and the map were drawn from the predicate's processes. The status has no others, and the search of the newest verdicts dropped the intervals.

**Fix.** Rows, the dialog and the map use the cited members. For what holds now, the page takes them from the latest violation in the stream that it already reads. The first attempt used `Verdict.Cited` alone, and the list of verdicts did not change: the search now keeps each interval's stream. Adding the members to the status was rejected, as it would put them in the judge's state. Lines between cited members were rejected too: a changing sum would add edges without end, each with a new layout.

A second tester found that this blamed recovered members under `for`, where a stretch has only one verdict. Such a rule is shown by its whole group again (`TestAStretchIsNotBlamedOnItsFirstMembersForGood`).

Shown by `TestPageNamesTheMembersThatViolateACount` and `TestACountColoursOnlyTheMembersThatItCites`.
