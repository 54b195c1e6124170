# Two full shards waited for each other for good

It was found by looking for relatives of [the roll that a full shard never took](bug-full-budget-takes-no-roll.md). Two `all` rules were judged in different shards, and each had a member in the other's.
A burst of under 2 s filled both budgets, and nobody saved again.

Each shard waited for a process that the other refused. The home had no predicate that waited for it, so it did not admit it, and since it refused it, it did not count its silence.

A full shard now tells the home which processes keep it full. A home that is full too commits that as a plea. If it is still full 5 s later it admits the process like one of
its own laggards, and seals it after 5 s more without an event. The first 5 s leave the overdraft to the home's own laggards.

`TestAFullHomeAdmitsAndThenSealsAProcessThatAFullShardWaitsFor` shows it.
