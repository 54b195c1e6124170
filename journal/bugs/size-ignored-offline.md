# `check` and `rules test` proved an `all` rule with too few members

**Found by** an independent test of the offline tools.

**How it showed.** With `size: 3` and one log rotated or left out, `check` proved an outage of the other two while the third was serving.

**Cause.** The end of a trace made any group count as whole, even against its `size`.

**Fix.** The end of a trace makes a group whole only if the rule gives no `size`. The same false proof was possible with no `size`, where a member's log starts at a
later `seq`: that shows it was there before. Violations before such a log are now `possible`.

**Test.** `TestNothingIsProvenOfAGroupThatIsNotWhole` in `internal/judge/check`. **Cost.** None.
