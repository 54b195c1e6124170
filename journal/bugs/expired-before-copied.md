# A home forgot what another shard had yet to copy

The project's own record had it. A shard that was down for longer than `--retain`, or than the home's disk budget lasts, could not copy what had expired meanwhile.
A process that came and went gave no verdict at all, so its violations with that shard's processes were missed in silence.

**Fixed for `--retain`.** A leader now asks the other shards' leaders when they last had all that they need from it, and puts the oldest answer in its ticks, so that every replica expires alike.
Nothing newer expires for its age. `TestAShardKeepsWhatAnotherThatIsAwayHasYetToCopy` shows it. The cost: while a shard is down, the others' history grows up to `--disk`.

**Fixed for events that the disk budget expires.** To keep history then would refuse a healthy shard's senders, and lose their events once their buffers fill. So it expires, and the leader logs a warning.
Those that have left are still kept, with their last events, while there is room: `TestAShardThatWasAwayLearnsOfAProcessThatCameAndWent`.

A pair begins with its members' first saved events, so nothing covered the time before the oldest kept one. The home now sends a stand-in first: an event with no state, at the time from which the process was a member.
It has number 0, which no stamp can name, so no chain through it is missed. The time up to the oldest kept event is then a `gap`, for pairs and `all` rules, and also for one that had left and has returned.
That gap includes any absences between expired runs. `TestAShardThatWasAwayHasAGapWhereAProcessCameAndWent` shows it. On six processes, with three killed and `--disk 8MB`, 206 s that had no verdict are now a `gap`.

**Open for names that the budget forgets.** Once the last events of those that have left take half of `--disk`, or there are 262,144 names, the home forgets them.
`TestAShardThatWasAwayLearnsOfEveryNameThatCameAndWent` shows it, as an expected failure.

A verdict names its processes, and a bounded disk cannot hold any number of names. Take two outages in which more names come and go than it can tell apart, and which differ in one of them: they leave the same folder,
and only one is owed a gap under that name. The ways out are to outgrow `--disk`, or to refuse a healthy shard's new processes and lose their events. Both break a promise that matters more.

An independent check accepted this for a gap under each name.

**Narrowed: the loss is no longer silent.** For each rule, the home keeps one span over the members that it forgot too soon, until every shard has caught up. A copying session that may lack them is told, and its shard publishes
an `uncertain` `gap` under `RULE/via/shard-A-to-B`. `TestAShardThatWasAwayHasOneGapForTheNamesThatWereForgotten` shows it. On six processes, with three killed and `--disk 2MiB`, 18 s that had no verdict are now such a gap.
It was not repeated after a restart, and with none killed there was none. A new leader does not know how far the last one had copied, so it may give a gap for names that were judged.

**Not built:** to keep only a name and its span. By the argument above that only raises the number of names at which they are lost, and it would reveal no violation.

**Closed by [the second limit](../decisions/two-disk-limits.md),** as far as it can be. Uncopied events and names now outlast `--disk`, until a disk is nearly full or the names number 262,144. `TestAShardThatWasAwayLearnsOfEveryNameThatCameAndWent` passes.
A chunk that was begun before the other shard went away and filled afterwards is kept too: `TestAChunkThatEndsInUncopiedTimeIsKept`. Past those bounds the gaps above remain, as a limit.
