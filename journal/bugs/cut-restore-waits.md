# Open: a restored shard waits after a power cut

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

`TestARestoredGroupGoesOnAfterAPowerCutAsItBecomesReady` is expected to fail.
