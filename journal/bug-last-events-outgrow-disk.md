# The last events of present processes outgrow `--disk` (open)

The project's own record had it. A present process's newest events are copied forward at each expiry, since its state is still needed. They count for at most half of the budget,
or a shard with many processes would be full for good. With 200 processes of 15 KiB each and a budget of 1 MiB, 3 MiB are kept, and nobody is refused.

A cure would refuse new names once the last events fill their half, and would still not bound states that grow. It was not built.

`TestLastEventsDoNotOutgrowTheDiskBudget` shows it, as an expected failure.
