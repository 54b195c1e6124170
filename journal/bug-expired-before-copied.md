# A home forgot what another shard had yet to copy

The project's own record had it. A shard that was down for longer than `--retain`, or than the home's disk budget lasts, could not copy what had expired meanwhile.
A process that came and went gave no verdict at all, so its violations with that shard's processes were missed in silence.

**Fixed for `--retain`.** A leader now asks the other shards' leaders when they last had all that they need from it, and puts the oldest answer in its ticks, so that every replica expires alike.
Nothing newer expires for its age. `TestAShardKeepsWhatAnotherThatIsAwayHasYetToCopy` shows it. The cost: while a shard is down, the others' history grows up to `--disk`.

**Open for the disk budget.** To keep history then would refuse a healthy shard's senders, and lose their events once their buffers fill. So it expires, and the leader logs a warning.
Those that have left are still kept, with their last events, while there is room: `TestAShardThatWasAwayLearnsOfAProcessThatCameAndWent`. A process that the other shard had seen gives a `gap`.

One that it had never seen is judged only from its oldest kept event. Keeping its name was tried as the whole cure, and was not enough: a pair begins with its members' first saved events, so nothing covers the time before.
A made-up first event would give the gap, but a stamp could name it, and a chain through it would then be missed. `TestAShardThatWasAwayHasAGapWhereAProcessCameAndWent` shows it, as an expected failure.
