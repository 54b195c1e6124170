# An outage just before a joining can be clear (open)

**Found by** an independent test of the fixes for [an outage before a leaving](bug-outage-before-leaving.md).

**How it shows.** All members of an `all` rule go down, and under epsilon later a new one begins to serve. Its clock is slow, so its first label is before the outage. The time is `clear`, and no violation is reported.
`TestAnOutageJustAfterAJoiningByLabelsIsNotClear` is an expected failure.

**Cause.** A new set of members looks back over a leaving. But the old set is not searched past a joiner's label, though the joining may have happened up to epsilon later.

No fix has been tried. One would search the old set for a margin past the joining before it ends, and publish what it finds as `possible`, at the joining's label.
