# Fixed: no violation named the late joiner that had caused it

A tester found it in [extensions](violation-cut-at-silence.md). A count's member began cut off, and kept up a stretch for 10 s. The others' own stretch covered 3 s of that. A read with that member as its `process` had no violation.

**Cause.** The published verdict did not name the member. The extensions did, but readers take it that they have the verdict which those extend.

**Fix.** If all that was told of a stretch names other members, its first new part is published as a violation. An extension that adjoins only such a verdict is shown in every read of its time.

**Cost.** That stretch counts twice, once for each set of members. Each verdict on a stretch hashes its members' names. The first try compared only their number, which would miss a joiner beside another.

`TestALateJoinerIsNamedInItsStretch` shows it.
