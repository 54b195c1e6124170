# Passing files delete history after a restore, an upgrade or two refills

A tester of the fixes found it, at 9858b999. With default flags, volumes were 44% full of history. A backup lay on each volume that it was restored to, or each folder was archived beside itself before an upgrade, or two nodes were refilled in turn beside a large file.
The files went 6 s later. By then 13 to 26% of the acknowledged events had expired, with no load. 29ccf4dc also loses history in the first two cases.

**Cause.** [A volume's size](bug-other-files-delete-history.md) is the most that other files have ever left to the node. With no file `volume`, that is what they leave now. Expiry starts at about 69% of it, even for history that the node already holds.

To avoid it, move backups, archives and other passing files off the volumes before such a start.
`TestPassingFilesDeleteNothingAtAFirstStartWithHistory` shows it, as an expected failure.

**No fix has been tried.** A node could begin at no less than what its history needs. That misses a refilled node, which begins empty, and new events would still push out old ones at once.
To carry the figure in backups and refills would cover more, but it may describe [another volume](bug-moved-folders-stop-saving.md).
