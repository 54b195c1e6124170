# After a restore, a client that had restarted since the backup never saved again

Three independent tests backed up a cluster, restarted a monitored program and restored. Both clients resent for ever. They took their stream for lost only
if the refusal's `next_seq` was among their saved events, and it belonged to the older incarnation in the backup.

A skipped `seq` now also means a lost stream if the cluster's newest incarnation is another. `TestCarriesOnAfterARestoreToAnEarlierRun` and
`test_it_begins_again_after_a_restore_to_an_earlier_run` show it. Python acts on a position only if the node was sure of it.
