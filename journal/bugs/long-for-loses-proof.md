# Fixed: a late proof covered none of its stretch's later time

A tester found it in the fix that [reports a long stretch on time](long-for-is-late.md). After 4 h under `for: 3h`, `violated_least_ns` was 0, and a read of the last 50 minutes with `certainty=proven` was empty.

**Cause.** The proof was a late verdict, which lasts only as long as it cites. Once it was out, the judge no longer followed how long the condition surely held.

**Fix.** The judge follows that to the end, as for any proven stretch. The index notes the proof beside the stretch's own verdict, and a read that has one has both. The tester's report is back at 14,398 s.

**Cost.** Such a stretch takes the work of a proven one, and a few bytes in the index. A filter for `possible` still finds its first verdict.

`TestALateProofCoversItsWholeStretch` and `TestALongStretchIsReportedWithinTenSecondsOfItsLength` show it.
