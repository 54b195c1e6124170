# Damage from before an upgrade spread to every replica

An independent test of the operator's tools flipped one byte in one replica's verdict file, upgraded the cluster, and replaced the other two nodes. Both copied the bad byte, and the sound copies were deleted.

Earlier releases kept no checksum of a whole file. At the first start each file was given the checksum of whatever it held, so the damage passed every later check.

The first start now checks each record of such a file. Records do not say how long they are, so the scan ends each where its checksum fits. A file that fails is given a wrong checksum, and
is from then on treated as any damaged file: never lent, and replaced from a peer. `TestDamageFromBeforeAnUpgradeIsFoundUnread` shows it, and `TestTheFilesOfEarlierReleasesAreFoundSound` that sound files pass.

The cost: the first start reads those files twice, the second time a byte at a time.
