# An outage just before a joining was clear

**Found by** an independent test of the fixes for [an outage before a leaving](outage-before-leaving.md).

**How it showed.** All members of an `all` rule go down, and under epsilon later a new one begins to serve. Its clock is slow, so its first label is before the outage. The time was `clear`, and no violation was reported.
So it was when one server left and the next joined within epsilon: by their labels, the set between them never existed.

**Cause.** A new set of members looks back over a leaving. But the old set was not searched past a joiner's label, though the joining may have happened up to epsilon later.

**The fix** (`unjoined.go`). For four epsilons after a joining, the search also leaves out the new members that stand in a witness's way. Each absence is tested like an interval that ends with
its member's first event: by epsilon, bounds and messages. The old set's verdicts have ended by then, and the set may never have had any, so the violation is published under `RULE/via/JOINER`. It is never `proven`.
`TestAnOutageJustAfterAJoiningByLabelsIsNotClear` and the other tests in `unjoined_test.go` show it.

A member is left out only in favour of one that began before it. Otherwise every start of a group in mixed states would raise an alarm for each member that might have been first.

**Cost.** A handover between a pattern's members that is tighter than the clocks can order gives a `possible` violation, as it does between listed ones. A crowd does not use its sieve for those four epsilons.
