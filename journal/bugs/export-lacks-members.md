# `check` on an export by time reported violations that never were

A tester found it in two forms, both also in 29ccf4dc. A healthy group got a `possible` "no leader", dated before `--from`. And a leader whose events were lost during the range was left out, so that "no leader" was `proven`.

**Cause.** An export begins each stream at the event that opened its state, so the time before `from` has only some of the members. `check` took it for the whole. A member with no state at `from` had no opening event, and so no event at all.

**Fix.** The first event of each stream has `since`, and of an `all` rule over a pattern `check` shows only the verdicts that reach that time, or else its last. A violation of a pattern with no `size` that began earlier is not `proven`, as its length is unknown. A member that is in a gap is exported with its last event.

**What failed.**

- The first idea was to need no mark, and to skip the time before the last stream that starts past `seq` 1. But a leader that closed before `from`, after its successor began at `seq` 1, leaves no trace of itself in the export.
- Moving the window back to the earliest last event kept a standing violation in a range between two heartbeats. A member in a gap then dragged it back by seconds.
- The version that was first committed cut every rule to the range, by a backtest's window. A second tester showed that a pair with no event in the range then lost its proven violation, or its final gap, and exited 0. Missing members can make up a violation only where a rule needs them all, so other rules are no longer cut (`TestAnExportWithNoEventInItsRangeIsNotClearOfWhatBeganBefore`).
- A third tester found that this brought back a count's gaps from before the range, and that a short stretch still borrowed its length from that time. The gaps are left out again, and such a stretch is a `gap` (`TestTheMembersThatAnExportLacksBeforeItsRangeMakeNothingUp`).

`TestACheckOfAnExportByTimeReportsWhatHeldInThatTime` compares seeded groups with true time, over many ranges. `TestAnExportBetweenTwoHeartbeatsKeepsAStandingViolation` guards the second point. The cost is a field that an older `check` refuses.
