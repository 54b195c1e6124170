# A full shard sealed the senders that it was refusing

An independent test of the operator's tools found it. One shard lost its quorum, and another filled its budget while it waited for copies. It refused its own live senders,
as it should. After `max_silence` it sealed them all, so the events that they had buffered could never be saved.

Silence was the time since a process had last saved anything, whatever the reason. While the budget is used up, each tick is now taken off the silence of every process but those in the way of expiry, which are admitted.
To send stalls in place of ticks would have stopped their silence too, and with it the sealing that clears a full budget.

`TestAFullShardDoesNotTakeItsRefusalsForSilence` shows it. The cost: a process that dies while the shard is full is given up on later, by as long as that lasts.

That alone did not pass the test's script. When the other shard came back, its overdue copies were fetched whole, whatever the budget. The shard then waited for its own senders, had no overdraft left to
admit them, and sealed them after 5 s. A round of copying now brings at most 1/32 of the budget, and a full shard takes overdue copies a round at a time: `TestOverdueCopiesDoNotOverdrawTheDiskBudget`.
