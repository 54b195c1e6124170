# Two full shards waited for each other for good

It was found by looking for relatives of [the roll that a full shard never took](full-budget-takes-no-roll.md). Two `all` rules were judged in different shards, and each had a member in the other's.
A burst of under 2 s filled both budgets, and nobody saved again.

Each shard waited for a process that the other refused. The home had no predicate that waited for it, so it did not admit it, and since it refused it, it did not count its silence.

A full shard now tells the home which processes keep it full. A home that is full too commits that as a plea. If it is still full 5 s later it admits the process like one of
its own laggards, and seals it after 5 s more without an event. The first 5 s leave the overdraft to the home's own laggards.

`TestAFullHomeAdmitsAndThenSealsAProcessThatAFullShardWaitsFor` shows it.

**Those 5 s kept both shards full.** An independent test saw `disk_full` 25 s after its load had ended. A trace showed two shards that each waited for one frame of the other's, and saved nothing for 5 s.
Under a budget that holds less than that, the backlogs then filled both again. A process now gets its turn of one frame from the first plea, and only the overdraft waits. `TestTheFirstPleaGivesATurn` shows it.

With 8 SDK senders on two shards with `--disk 2MiB`, after an outage of 8 s, all was saved up to 23 s after the load's end in 9 runs before, and up to 5 s in 6 runs after. On average 26 s were `uncertain` before, and 14 s after.
