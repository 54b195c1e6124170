# A removed `all` rule went on reporting violations

**Found by** an independent test of the fixes to membership. The second release has it too.

**How it showed.** A rule went from names to a pattern and back while one member began late, and was then removed. It still gave `proven` violations.

**Cause.** Versions of an `all` rule run side by side, so two live predicates could share an identity. A change of rules knew only one predicate for each, and ended only that.

**Fix.** A change takes the version that lasts longest, and ends any other that has no end. The handover from an earlier release ends those that it left running.

**Test.** `TestAChangeReachesTheSearchInForceThoughAnOlderOneStillRuns` and `TestNoVersionOfARuleOutlivesItsTime` in `internal/judge/detect`; `TestAnUpgradeEndsASearchThatOutlivedItsRule` in `internal/store/shard`.

**Cost.** None.
