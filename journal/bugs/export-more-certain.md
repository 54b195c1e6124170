# An export was more certain than its verdict

**Found by** an independent test of the offline tools.

**How it showed.** A `possible` violation of an `all` rule over a pattern was exported, and checked as `proven`. `explain` said that it was reproduced.

**Cause.** The exported rule listed the members by name, which makes a group whole. `explain` lowered the replay's certainty before it compared.

**Fix.** The exported rule keeps a pattern and a `size` that is not reached, which `check` now honours. The replay is compared as it is.

**Test.** `TestAnExportIsNoMoreCertainThanItsVerdict` in `internal/serve/explain`. **Cost.** None.
