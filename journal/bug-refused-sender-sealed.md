# A full shard seals live senders that it refuses

An independent test of the disk budget found it, with no fault. On one shard with `--disk 2MiB`, 8 senders post a backlog in batches of 300 events, and retry each 429 after 50 ms.
From 2 to 5 of them get 409 `sealed`, mostly after 5 to 15 s of refusals, and lose their unsaved events. With a budget of 1 GiB none does. On two shards, copies can use up the overdraft too, under `all` rules over patterns.

**Cause.** The processes that the oldest step waits for may overdraw the budget by a sixteenth. Once that is used up, `Admits` refuses them too, but `excuseRefused` still counts their silence, so `press` seals them.
By reading, `Forsaken` does the same to a process that another shard pleads for, while `Grants` refuses it. To excuse them is not enough: nobody would be admitted and nobody sealed, so the budget would never clear.

**Open.** `TestAnOverdrawnShardClearsWithoutSealingThoseThatItRefuses` shows it, as an expected failure.

**Tried and undone,** twice. An overdrawn shard admitted a laggard whenever it had been silent for 0.5 s, and moved past its own laggards with `MovePast`. That takes effect only at their next event, so it needs such a turn.

| Turns ended | The senders above | Two shards, three nodes, 13 senders that resend after an outage of 8 s |
|---|---|---|
| At twice the budget | None was sealed in 3 runs, with batches of 300, of 100, and of 10 on two shards. | In 3 of 3 runs no node was ready after 65 s, and one shard held 1.4 to 1.9 times its budget. |
| Also after 5 s of being overdrawn | Two were sealed in 1 of 4 runs. | The same in 3 of 3, at 1.7 to 1.8 times. |

Without the change, all nodes were ready in 2 of 2 such runs. The likely reason, not confirmed: each turn takes in a sender's whole backlog, while a full shard brings copies only one round at a time.

**Left to try:** turns that take only part of a batch, or none while the oldest step also waits for a copy.
