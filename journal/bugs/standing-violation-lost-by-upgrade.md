# A violation that had outlived its verdict vanished from reports at an upgrade

A tester found it at 29ccf4dc, from each of the first three releases. Reports of time after the upgrade gave 0 violated, with no note, while `status` had the violation.

**Cause.** The index by time was rebuilt from the kept verdicts alone.

**Fix.** The rebuild also opens a stretch for each predicate that the judge has as violated, and of which no verdict is kept. Its proof expired with the verdict, so it adds nothing to `violated_least_ns`.
A folder that 29ccf4dc has upgraded already is not rebuilt, and lacks that violation until it ends.

`TestAViolationThatHasOutlivedItsVerdictCountsAfterAnUpgrade` shows it.
