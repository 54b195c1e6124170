# `check` on exported events differs from the cluster

**Found by** the project's own record, which listed three ways. [A late relay's proof](late-relay-proof.md) is a fourth.

## Fixed: retirements and second holders

Neither is an event, so no export had them. `check` kept a retired member with a gap, and missed an `all` rule's violation by the rest. It called contested time clear.

An export now has what a process's home tells the other shards, in the fields `left` and `contested`, and `check` gives that to its detector. A predicate kept one pending contest, which would have
joined all those of a file into one long gap. It now keeps a list.

The tests are `TestCheckDoubtsTheTimeOfASecondHolder`, `TestCheckGoesOnWithoutARetiredMember`, `TestOnlyContestedTimeIsDoubted` and `TestAGroupGoesOnWithoutAMemberThatLeft`.
The cost is that an older `check` or `send` refuses a line with one of those fields.

## Fixed: a second witness after a quick restart

The cluster cited a member's earlier run, and then its next. `check` saw both runs at once, and cited only the next. Both witnesses are valid, and no violation was missed.

The cluster cannot omit the first. Take two runs with the same saved events for 10 s after the member closes. In one it never returns, and the first witness is the only report of a true violation, which is due by then.
In the other its next run is saved later.

A mark in the export was suggested, and would not do. Whether a restart came too late depends on the rule, and on the shard that judges it, while an export comes from the process's home and is checked against any rules.
So the search now cites the earlier run whenever it passes the tests, as a pair does (`earlier_run.go`). `TestCheckCitesTheWitnessesThatTheClusterDid` and `TestTheWitnessesDoNotDependOnWhenARestartIsSaved` show it.
The cost is a further violation when a listed member restarts within epsilon of a witness's start.

## A limit: many restarts at once

If `n` members restart together, the cluster may cite any of the 2^n choices of their runs, by the order in which those are saved. To agree in every order, both must publish them all. That is done up to 8.
No bound is enough for a group of 600, and no violation is missed. `TestAfterManyRestartsCheckCitesSomeOfTheClustersWitnesses` demands that `check` finds the violation, by witnesses that the cluster cited too.

Two ways to publish fewer were reasoned through, and not built:

| Publish | Why not |
|---|---|
| Only the earliest choice | Its runs have ended, so it is at best `possible`, and covers one instant. The newest choice may be `proven` and go on for long, and would have no report. |
| The earliest choice that passes, and the newest if all its runs are live | That is two witnesses in any order of saving, as long as each member's runs pass or fail by themselves. Messages can break that, and the two would then differ for two restarts, where they now agree. |
