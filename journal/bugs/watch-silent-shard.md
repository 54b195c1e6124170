# `watch` said nothing of a shard with no quorum

An independent test of the clients found it. On five nodes with one shard down, `watch` showed 8 of 12 violations and gave no warning.

It looked only at whether its own node was ready.

It now warns of each shard that the status lists as stale.

`TestWatchWarnsOfAShardWithNoQuorum` shows it. The fix costs nothing.
