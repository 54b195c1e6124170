# A relay's history expired while another shard had yet to decide its time

A tester of the core found it at 70e4bbc4. A sender was cut off for longer than `--retain`. Of its 8 violations, the 4 that followed a message from a process of the other shard stayed `uncertain`.

**Cause.** A shard keeps all of its own history while a predicate waits, since any process may prove to be a relay. The other shards did not know of the wait.

**Fix.** Each leader asks the others for their horizons, and keeps what it has saved from the earliest on, as it does what is yet to be copied.

A horizon is a label, and expiry goes by log time. The cluster's time less the horizon would keep everything during a replay of old events. The times at which events were saved are remembered only for seconds.
So the age is each process's newest label less the horizon, plus its silence. The cluster's time only caps that, against a clock that is far ahead.

`TestAShardKeepsWhoeverMayHaveRelayedInTimeThatAnotherHasYetToDecide` shows it.

**Cost.** One silent process keeps history in every shard, for up to `max_silence`. The other shards still expire it rather than refuse events. A leader of the last release cannot answer, so history is also kept during an upgrade.

Two tests in `kept_test.go` had one shard expire while an edge of the other stood idle with time undecided. That is the same evidence as two senders that are cut off, so they demanded the loss. They now retire that edge first, and check what they did.
One in `past_holes_test.go` did the same, and now gives its nodes a disk limit.
