# A crowd that had left barred new names

An independent test of the storage found it, in the fix for [last events that outgrow the disk](last-events-outgrow-disk.md). 400 processes took a shard past its budget, and all left.
Every new name then got 429 until `--retain` had passed. Names were refused by the bytes kept, but expiry went by the bytes charged, which leave out most last events. Only traffic would have brought on an expiry, and that was refused.

A crowded shard now looks once a second for processes that have left. Once it has forgotten any, it expires all that it had written by then. `TestACrowdThatHasLeftBarsNoNewName` shows it.

The cost: while a shard is past its budget in this way, each leaving cuts its history and verdicts to the last few seconds. The shard's state has two more numbers.
