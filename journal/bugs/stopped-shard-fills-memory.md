# A stopped shard took gigabytes of memory at its upgrade

**Found by** upgrading folders in which a huge verdict had stopped a shard of 29ccf4dc. Its judge had gone on finding verdicts that it could not save. Seconds after the start, nodes had up to 6.7 GB, and were not all ready in 30 s.

**Cause.** A rehearsal copied all of its checkpoint's unsaved verdicts into its queue, in case a batch took their place.

**Fix.** It copies them only when one does. `TestAStoppedShardsUnsavedVerdictsStayOnDiskInARehearsal` shows it. The replicas must still copy one checkpoint, with those verdicts.
With folders of 3.6 GB, three nodes are now ready in 4 s, and take 360 MB at most. The first run's folders were larger.
