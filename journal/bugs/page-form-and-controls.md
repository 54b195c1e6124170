# Small faults of History's form and the page's controls

A tester found it in Chromium, at 29ccf4dc. The form refused `now` and `-5m`. A change of process left the old verdicts. A range with nothing in it gave rows of zeros. A cut link showed a parser's message. The link to History dropped the filter. A filter set in an outage left unfiltered rows. Closing the evidence lost the focus. A chart with no height drew negative ones. Badges had a contrast of 3.9. The page counted 8 processes where `status` had 11.

**Cause.** Each was its own slip. The focus was lost because the list is drawn anew under the dialog. The page counts running processes, and did not say so.

**Fix.** Each now does what was expected.

Shown by `TestHistoryTakesTheTimesThatCommandsTake`, `TestAFilterSetInAnOutageShowsNoRowsOfOthers`, `TestAChartWithNoRoomDrawsNothingUpsideDown` and `TestBadgesCanBeRead`.
