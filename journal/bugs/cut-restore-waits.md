# A restored shard waited after a power cut

**Found by** one failure of `TestAnUpgradeSurvivesKills`, whose folders are unpacked. That test now deletes their records of birth, so that it does not fail by chance.

**How it shows.** All three replicas are unpacked from archives. Each records its folder as its own once it is ready. If all stop when only one has, they look like [two old backups](two-old-backups.md) beside a replica that kept its data.
The shard waits until `trust-disk`, or until all three folders are copied again. Nothing is lost.

In the simulation, a power cut within a millisecond of the first record stalled 4 seeds of 12. The window lasts until a second replica is ready and has written one file, so a replica that is slow to catch up widens it.

**It is no limit.** The first replica heard from both copies before it joined, and could have noted that. Nor are these "archives from different moments", which the contract lets us refuse.

| Option | Outcome |
|---|---|
| Record the folder on joining, and not when ready | Not built. Replicas join one at a time too, so the window only moves. |
| Count as neither original nor copy until no peer says that it is a copy | Not built. While one peer stays away, two real old backups could pass unnoticed. That risks a loss to spare a wait. |
| Record the births of the copies that it joined, and do not count those very folders as put back | Not built, but it seems exact, since a folder that is unpacked again has another birth. Reports would have to carry births, and the bridge's do not. |
| **A copy that joins with no original among its peers notes so, before its first write to the log** (chosen) | It then counts as neither. A replica is ready only once a quorum has joined, so by then only a minority can count as put back. |

The note is a file of its own, `restored`, with the folder's birth. An archive of that folder has another birth, so it is a copy again. Reports do not change, and earlier releases pass the file over.
The first row failed because it made a joined replica an original. One that joins beside an original takes no note, since it may yet lack what it once acknowledged.

`TestARestoredGroupGoesOnAfterAPowerCutAsItBecomesReady` shows the fix, and `TestTwoUnpackedBackupsOfARestoredGroupMakeItWait` that the note hides no old backup.

**The bridge still has the fault,** and it is what first starts a folder of the first four releases. So `TestAnUpgradeSurvivesKills` goes on deleting its records of birth.
