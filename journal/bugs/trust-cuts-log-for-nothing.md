# `trust-disk` cut every log, and the shard still did not run

**Found by** a tester, at 29ccf4dc. Some history had expired, and one bit flipped in each replica's log, in different entries. The nodes advised `trust-disk`, which deleted half of each log. No checkpoint was then usable.

**Cause.** The only repair was to cut the log at the bad entry, and the order allowed that without asking what would be left.

**First plan:** refuse a trusted cut that no checkpoint outlasts. That is needed, but the shard would stay stopped, with two good copies of every entry. And damage in an old segment is found only when it is read. So the first replica
may cut with no order at all, on the word of peers that have yet to find their own.

**Fix.** A replica asks its peers for the bad entry, and writes it back where it lay, if its term and size are the same. It stays in its group meanwhile, so that also works while the third is down.
A start no longer ends the newest segment at a record whose header is sound and whose data is bad. The tester's case now loses nothing, and needs no operator.
A cut remains for a log whose structure is lost, or after half a second with no copy. By trust it is made only if a checkpoint or a replay would still work, and the rest is set aside.

`TestLogsThatAreDamagedInDifferentEntriesMendEachOther`, `TestADamagedEntryIsMendedWhileTheThirdMemberIsDown`, `TestAnyBadRecordThatLeavesTheRestIsMendedInPlace` and `TestTrustCutsNoLogIfNoCheckpointWouldBeLeft` show it.

**The same mistake elsewhere.** Only `meta` said where an expired log began. Without it every sound segment passed for damaged, and trust deleted them. The checkpoint now says so too
(`TestALogThatLosesItsMetaFileKeepsItsEntries`).

**Cost.** Two new messages. A node of the last release logs them as malformed, and the repair is then a cut, up to a second later than it was.
