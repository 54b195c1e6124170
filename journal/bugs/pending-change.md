# A replaced change still applied, and a pending `max_silence` applied at once

An independent test that checked a record of requests found both, and so did one of the judge. A change that was put off for an hour still
applied at its first time. A lower `max_silence`, dated an hour ahead, sealed a process now.

A change withdrew only what was to start after its own date. A shard cannot tell a pending version from one that it has yet to reach, so shard 0
now says which it is, by the cluster's time and all shards' progress. If it is replaced, each shard goes back to the version before from that date.
`max_silence` is kept with its dates, and chosen by the time that a process's silence has reached.

Going back was at first a change like any other, so an `all` rule reported a lasting violation again at the withdrawn date. Its search now has its end
taken back, unless its members' events have already come that far. `TestAWithdrawnChangeLeavesNoTrace` compares runs with and without the withdrawn change.

`TestAPostponedChangeDoesNotApplyAtItsFirstTime`, `TestAReplacedVersionNeverApplies` and `TestMaxSilenceChangesAtItsDate` show it.
While a change is pending, each shard stores the version before it too.

**It came back on the new judge,** whose shard read `max_silence` from the newest rules. An independent test found it again. The shard now keeps each value with its date, and has its own `TestMaxSilenceChangesAtItsDate`.
