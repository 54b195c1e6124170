# A follower that was rolled back with its memory stalled, and then lost entries

The second opinion on [two old backups](bug-two-old-backups.md) asked whether peers could notice this. It was forced in the simulator, with a twin that has the same boot and runs in the follower's place for 2 s. No virtual machine was tried.

**How it showed.** The follower stayed at entry 58, though its leader had committed 151 with it. With the leader then cut off, it and a lagging third went on without those entries.

**Cause.** A leader forgets what a follower has acknowledged only at a new boot. Its heartbeats named entries that the follower lacked, and the follower passed over that in silence.

**Fix.** A follower that had caught up, and gets such a heartbeat, rejoins as after a restart. `TestAFollowerThatIsRolledBackWithItsMemoryCatchesUp` shows it.

**Cost.** One comparison for each heartbeat.

**What is left.** It must hear from that leader before it votes. If it does not, it and a third that has been cut off see just what they would had it only been paused.

**Second opinion.** That is a limit: the paused follower and the third must go on, and the other two must not.

**Open: the leader.** The second reader rolled one back in the simulator, with no election in between. It gave a new entry an index that it had used in the same term. Its followers had that index, and said so, and it applied the entry alone.
They then elected another, and it waited as a copy that "has saved events apart". That is no limit, since a follower could see that the two entries differ.
`TestALeaderThatIsRolledBackWithItsMemoryAcknowledgesNothingAlone` is expected to fail. No fix was tried. A real rollback that takes longer than an election should be safe from this.
