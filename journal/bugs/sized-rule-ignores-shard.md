# An `all` rule with `size` ignored other shards' members

An independent test of the fixes to membership added a rule with `size: 3` over four running members, one of which served. If the rule's shard was home to the other three, it published a `proven` outage.

Only a rule that lacked members waited for the copies to be up to date. But `size` is the least number of members, so every `all` rule over a pattern now waits for them, which also covers a shard that is away or cut off, and a first split.
A relative was found by reading: a shard's time stands still while it is down, so its word that the copies were up to date outlived any outage. A new leader now takes that word back.
A read that waits for the verdicts gives the word itself once it has copied everything, and the word wakes the waiting rules at once.

`TestAGroupOfItsFullSizeWaitsForTheCopiesOfItsOtherMembers` and `TestANewLeaderDoesNotTakeTheCopiesToBeUpToDate` show it.

The cost is availability: a rule with its full `size` now stops while any other shard is out of reach, and for up to a second after a change of leader or a new rule.
What remained is in [member-just-cut-off](member-just-cut-off.md).
