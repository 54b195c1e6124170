# Oversized input ran out of memory before it was refused

**Found by** an independent test of the offline tools.

**How it showed.** Under a cap of 3 GB, three inputs ended in Go's out-of-memory dump: a trace of 4 GB given as the rules, a rules file of 370 KB in which 1,000 rules
merged one list of 50,000 names, and a scenario of 100,000 trials at 31 rates. The second also took a node to 3.3 GB through `PUT /v1/rules`.

**Cause.** Each was read or built whole, and measured afterwards.

**Fix.** Rules, rule tests and scenarios are read by one function, which stops at 64 MiB. What a document's aliases repeat is counted before any is followed, and the
count stops at its limit, so a cycle ends too. A scenario's trials are limited over all its rates.

**Test.** `TestAnOversizedFileIsNotRead` and `TestAliasesAreMeasuredBeforeTheyAreFollowed` in `internal/model/rules`; `TestTooManyRunsAreRefused` in `internal/lab/scenario`.

**Cost.** Aliases that repeat over four million values, and scenarios of over 200,000 trials in all, are refused.
