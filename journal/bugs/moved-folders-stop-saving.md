# Folders that move to volumes with less room stop saving

A tester of the fixes found it, at 9858b999. With default flags, folders began on a large disk, and moved to half-used volumes whose other files never changed.
Once those filled, events got 429 `disk_full` for the 15 s that were tried. By the code, that lasts until `--retain` expires some history.

**Cause.** The file `volume` remembered [the most room that the node had had](other-files-delete-history.md), but not on which volume. So moved folders refused where new ones would have expired history.

**Outcome.** It was the new ones that were wrong: [the same guess deleted history](first-start-deletes-history.md). The file is gone, and any folder on such a volume now refuses, as the promise about other files says. A second tester confirmed that this is the specified behaviour. Nothing tells a file that will stay from one that is about to go.

A refusal can be undone, and a deletion cannot. So the operator decides, and a node now logs from its start which `--disk` would fit.
`TestPartUsedVolumesRefuseUntilTheyGetTheDiskFlagThatTheyAskFor` shows that nothing expires before that, and that saving goes on under the advised value.
That warning first went by each shard's part of the free space, and so also came on volumes with no other files. It now goes by the whole node.

**Cost.** With default flags, volumes that have under about 9 GiB free and over 18% of other files answer 429 `disk_full` once they fill, until `--retain` expires some history. 29ccf4dc shortened its history there.
