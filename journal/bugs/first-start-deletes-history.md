# Passing files delete history after a restore, an upgrade or two refills

A tester of the fixes found it, at 9858b999. With default flags, volumes were 44% full of history. A backup lay on each volume that it was restored to, or each folder was archived beside itself before an upgrade, or two nodes were refilled in turn beside a large file.
The files went 6 s later. By then 13 to 26% of the acknowledged events had expired, with no load. 29ccf4dc also loses history in the first two cases.

**Cause.** [A volume's size](other-files-delete-history.md) was the most that other files had ever left to the node, which it saved in a file, `volume`. With no such file, that was what they left now. Expiry starts at about 69% of it, even for history that the node already holds.

**Fix.** The file and its code are gone. The sizes that delete rest on the flags, the volumes' totals and the node's own data. Free space is no input to them, so no timing of other files can matter.

`TestPassingFilesDeleteNothingAtAFirstStartWithHistory` shows it. `TestNoOtherFileChangesWhatExpires` varies free space alone, over seeded disks and flags.
`TestTheBudgetFitsDisksWithLessRoomThanTheirReserve` and `TestFilesThatWereAlwaysThereStopNoSaving` demanded that free space lower the budget, which is this loss. The first now asks the same of the limit, and that the budget stays. The second became the test of [the cost](moved-folders-stop-saving.md).

| Also considered | Why not |
|---|---|
| Begin at no less than what the history needs | A refilled node begins empty, and new events would still push out old ones for a passing file. |
| Carry the figure in backups and refills | It may describe another volume, and no earlier release has one. |
| Measure only when a cluster is founded | A file that passes then deletes too. Clusters would also behave differently after a restore or two refills. |
| Let the default `--disk` be half of a small volume | The upgrade would delete half of the history on volumes that have nothing else. |
