# Fixed: after a restore, a count was clear over a lost run

A tester found it, at 29ccf4dc. A member closed, a backup was taken, and its next run violated a count over a pattern. The restored cluster judged the others' resent events alone.

The judge did not know of the restore. Now ticks carry a restored cluster's identity until the shard has noted it, in a new item of the log. From 5 s before the backup until 5 s after the restart, a count over a pattern with no `size` is a `gap` where it would be clear. The first try doubted sized groups too, though their lost members are missing anyway, and failed `TestTheLastReleaseIsUpgradedUnderLoad`.

A jump of the cluster's time would have needed no new item, but every outage looks the same. The returning client knows what it lost, but may have exited. `TestACountOverAPatternIsNotClearInTimeThatARestoreLost` shows it.

**Second opinion.** The tester's script stopped at its last `close`, which now rightly reports the lost states. A copy catches only that error, and is as strict: it finds the `clear` span with nodes of 29ccf4dc, and none now.
