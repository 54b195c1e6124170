# `check` on exported events differs from the cluster (open in part)

**Found by** the project's own record, which listed three ways. [A late relay's proof](bug-late-relay-proof.md) is a fourth.

## Fixed: retirements and second holders

Neither is an event, so no export had them. `check` kept a retired member with a gap, and missed an `all` rule's violation by the rest. It called contested time clear.

An export now has what a process's home tells the other shards, in the fields `left` and `contested`, and `check` gives that to its detector. A predicate kept one pending contest, which would have
joined all those of a file into one long gap. It now keeps a list.

The tests are `TestCheckDoubtsTheTimeOfASecondHolder`, `TestCheckGoesOnWithoutARetiredMember`, `TestOnlyContestedTimeIsDoubted` and `TestAGroupGoesOnWithoutAMemberThatLeft`.
The cost is that an older `check` or `send` refuses a line with one of those fields.

## Open: a second witness after a quick restart

The cluster cites a member's earlier run, and then its next. `check` sees both runs at once, and cites only the next. Both witnesses are valid, and no violation is missed.
`TestCheckCitesTheWitnessesThatTheClusterDid` is an expected failure.

The cluster cannot omit the first. Take two runs with the same saved events for 10 s after the member closes. In one it never returns, and the first witness is the only report of a true violation, which is due by then.
In the other its next run is saved later. `check` could match only by reporting a second, weaker witness at every quick restart, which a cluster that got both runs in time does not.

An independent check agreed about the cluster, and named a way left to try: an export could mark the restarts that were saved late, as it marks a leaving.
