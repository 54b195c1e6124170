# A seal is not copied once its process has returned (open)

It was found by reading, while other faults of copying were mended. A copy brings a process's events and its present standing, but not its earlier seals.
If it was retired or sealed and has returned before a shard copies it, that shard keeps it as a member throughout. Its absence is then a `gap`, where one shard would end its pairs and let an `all` rule go on without it.

A cure needs the home to send each earlier seal at its place among the events. That was not built.

`TestACopyLeavesItsGroupWhereItsHomeSealedIt` shows it, as an expected failure.
