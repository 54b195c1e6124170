# Folders that move to volumes with less room stop saving

A tester of the fixes found it, at 9858b999. With default flags, folders began on a large disk, and moved to half-used volumes whose other files never changed.
Once those filled, events got 429 `disk_full` for the 15 s that were tried. By the code, that lasts until `--retain` expires some history.

**Cause.** Since 4a3b4df4 the file `volume` remembers [the most room that the node has had](bug-other-files-delete-history.md), but not on which volume. So the shard refuses before any history is due to expire.

Lower `--disk` to what fits, or delete `volume` from each folder while its node is stopped.
`TestTheBudgetFitsTheVolumesThatFoldersMoveTo` shows the budget that is too large, as an expected failure.

**No fix has been tried.** The file could hold the volume's total too, and be forgotten when that differs. But a folder often moves as an archive that is unpacked beside itself, and a node that forgets its figure there [deletes history](bug-first-start-deletes-history.md).
That would turn a refusal into a loss, so the other bug must be mended first.
