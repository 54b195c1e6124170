# The last events of present processes outgrew `--disk`

The project's own record had it. A present process's newest chunk of events is copied forward at each expiry, since its state is still needed. Those count for at most half of the budget,
or a shard with many processes would be full for good. With 200 processes of 15 KiB each and a budget of 1 MiB, 3 MiB were kept, and nobody was refused.

**Fixed for new names.** Once those copies have taken a shard past its budget, it refuses names that it does not have and the rules do not list, with 429, until some have left.
`TestLastEventsDoNotOutgrowTheDiskBudget` shows it. The cost: those processes wait, where the folder used to grow.

**Open for processes that are already in,** whose states or chunks grow later. A process's next event is the only thing that can replace its last, so to refuse it would
leave the shard full for good. To seal live processes would lose their events for the sake of a limit. `TestLastEventsThatGrowDoNotOutgrowTheDiskBudget` shows it, as an expected failure.

**Tried and undone:** a crowded shard refused present processes too. In that test it kept 983 KiB, within its budget, but all 200 processes were still refused ten minutes later. No expiry frees a last event, so that would never have ended.

**No fix is possible.** Take two runs in which 200 live processes each enter a state of 15 KiB that does not compress, under a budget of 1 MiB. In the first, each then shrinks its state. In the second, each keeps it, and a verdict must later cite it.
They are the same until then. Events are saved in order, so a shard that refuses the large states never gets to the small ones, and one that takes them must hold 3 MiB in the second run. Keeping less than a whole chunk of each would only raise the size at which this begins.

An independent check accepted this for a hard bound, which forces one state for each process. It saw 1.6 MB of states keep 2.45 times a budget of 2 MiB while one process was paused.

**Fixed for the index.** Each chunk's record repeats the state with which it begins. The index shared the allowance of the last events, so it grew with no expiry due, even with no pause. All of it now counts towards starting an expiry.
`TestHeartbeatsAfterLargeStatesDoNotOutgrowTheDiskBudget` shows it. On a real node, 40 states of 15 KB and their heartbeats kept 10.5 times the budget, and now keep 0.7.

**Tried and undone for a pause,** in which nothing can expire. The table gives the most that was kept, in budgets of 1 MiB, by 25 processes of 15 KiB that beat each second.

| | No pause | A pause | A pause, and a new state each 20 s | Why it was undone |
|---|---|---|---|---|
| Before | 6.5 | 14.7 | 2.6 | |
| Now | 0.8 | 11.4 | 3.7 | |
| The whole index also counts towards seals and refusals | 0.8 | 2.5 | 3.2 | `TestATinyLeaverHasNobodySealed` failed: a pause of 16 s ended in a seal. |
| Also, no undecided chunk but the newest is copied forward | 0.8 | 1.1 | 1.0 | It sealed a live process that beats each 10 s. |

Both keep the limit by losing events that are saved today. The cost of the fix is in the third column: expiry comes sooner, so it copies undecided events more often.

It needs no pause. An independent test posted a backlog for 50 processes, 400 events of each at a time, under `--disk 2MiB`. That kept up to 9.6 budgets, and 12.6 in one later run. New names are refused while those processes stay.

**Closed by [the second limit](../decisions/two-disk-limits.md).** `--disk` no longer promises a bound on what is still needed, and bars no new name. The bound is the real disk, against which last events count in full. There a shard refuses everyone until it is given room,
which is the option that was undone above, and the only one left. `TestLastEventsGrowPastTheBudgetAndBarNobody` and `TestLastEventsThatGrowDoNotOutgrowTheDisk` show both.
