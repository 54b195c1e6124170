# The last events of present processes outgrow `--disk`

The project's own record had it. A present process's newest chunk of events is copied forward at each expiry, since its state is still needed. Those count for at most half of the budget,
or a shard with many processes would be full for good. With 200 processes of 15 KiB each and a budget of 1 MiB, 3 MiB were kept, and nobody was refused.

**Fixed for new names.** Once those copies have taken a shard past its budget, it refuses names that it does not have and the rules do not list, with 429, until some have left.
`TestLastEventsDoNotOutgrowTheDiskBudget` shows it. The cost: those processes wait, where the folder used to grow.

**Open for processes that are already in,** whose states or chunks grow later. A process's next event is the only thing that can replace its last, so to refuse it would
leave the shard full for good. To seal live processes would lose their events for the sake of a limit. `TestLastEventsThatGrowDoNotOutgrowTheDiskBudget` shows it, as an expected failure.
