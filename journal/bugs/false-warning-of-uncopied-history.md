# A roomy disk was blamed for expiring uncopied history

A tester saw it twice, just after an election under `--retain 5s`. A node with 66 GB free logged that `a nearly full disk has expired history that another shard may have yet to copy`. No violation was missing.

**Cause,** from reading. The leader warns when history has expired that it does not know to be copied. A new leader knows nothing until the other shards answer, while its predecessor's ticks still expire what that one knew.

**Fix.** Only a shard near its limit expires what is uncopied, so only such a one warns. `TestOnlyAShardThatIsShortOfRoomSaysThatItExpiredUncopiedHistory` checks that condition. The election itself was not reproduced.

**Cost.** None.
