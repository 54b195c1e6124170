# Nine faults of the live page

An independent test in Chromium found them.

| Fault | Cause and fix |
|---|---|
| The chart jumped back to an old incident | Quiet was taken for a replayed trace. Only verdicts that arrive far from their own time now move it, and for two minutes. |
| The list of verdicts froze after Esc | Focus held it. Only the pointer does now, and a row keeps its focus when the list changes. |
| A mistyped certainty gave "None." | It now lists all, with a warning. |
| Old figures were live just after a pause | A replica that has been paused now gives no status until it has passed a read barrier. |
| Short lines and single members were hidden on the map | The ends of a line in trouble take its colour. |
| Closed processes were counted, and their clocks shown | The status now has `running`, and lists only running clocks. |
| "0 apart" for one clock; nothing of an unmeasured one | The panel gives a lone clock's offset, and names processes in doubt. The evidence speaks of bounds only if there are some. |
| NaN, strings and right-to-left overrides were shown wrongly | Strings are quoted, and overrides are spelt out. |
| Open evidence never said that its violation had ended | It is fetched again every 2 s until the end is known. |

`TestThePageStaysTrueOnAQuietCluster`, `TestTheEvidenceShowsEachValueAsItIs`, `TestTheMapAndTheClockPanelShowOneProcess` and `TestAViolationWhoseEndIsUnknownSaysWhenItWasLastKnown` show them in a browser, and `TestANodeThatWakesCallsNothingOldCurrent` shows the pause. A trace that is younger than twice `--retain`, and was sent before the page was opened, is no longer charted. A status can take 0.5 s longer just after a pause.
