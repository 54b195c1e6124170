# A new rule across shards filled its shard's disk budget

An independent test of the operator's tools found it. On a cluster at its `--disk` budget, one more `all` rule took its shard to over twice
the budget. That shard refused its own senders, sealed them, and dropped all its history.

A process that a new predicate needed was copied from its home's oldest kept event, though the rule applied only from now. Now a home that has
much to send first lists the process, and the importer answers with the earliest time that its present, earlier or next rules can need. The copy
joins a few seconds before that, as a relay's does. A process that had left by then is not copied at all.

`TestANewRuleCopiesAProcessOnlyFromAboutItsDate` and `TestANewRuleCopiesNothingOfAProcessThatLeftLongBefore` show it.

It costs one more round before a long history. The home can skip only events that were measured, or arrived, before that time, so a replay of old
times is still copied whole. A message that the process sent over 5 s before the rule began may now leave a pair `uncertain` with reason `relay`.
