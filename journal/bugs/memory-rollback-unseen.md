# A node that was rolled back with its memory lost entries

The second opinion on [two old backups](two-old-backups.md) asked whether peers could notice this. It was forced in the simulator, with a twin that has the same boot and runs in the follower's place for 2 s. No virtual machine was tried.

**How it showed.** The follower stayed at entry 58, though its leader had committed 151 with it. With the leader then cut off, it and a lagging third went on without those entries.

**Cause.** A leader forgets what a follower has acknowledged only at a new boot. Its heartbeats named entries that the follower lacked, and the follower passed over that in silence.

**Fix.** A follower that had caught up, and gets such a heartbeat, rejoins as after a restart. `TestAFollowerThatIsRolledBackWithItsMemoryCatchesUp` shows it.

**Cost.** One comparison for each heartbeat.

**What is left.** It must hear from that leader before it votes. If it does not, it and a third that has been cut off see just what they would had it only been paused.

**Second opinion.** That is a limit: the paused follower and the third must go on, and the other two must not.

## The leader

The second reader rolled one back in the simulator. It gave a new entry an index that it had used in the same term. Its followers had that index, and said so, and it applied the entry alone.

**Wrong guess.** A rollback that outlasts an election was thought safe. It is not: the old leader logs new entries before it hears of the next term, and the new leader then takes those for its own.

**Cause.** Raft takes two entries with one index and term for the same.

**Fix.** An append has the checksum of the entry that it follows, and an acknowledgement that of the entry which it names. Entries that a follower already has are compared too (`replica/match.go`).
Raft never sees a message that conflicts with the log.

| What a member finds | What it does |
|---|---|
| It leads, and a follower has more of its term than it has | It rejoins, as after a restart. |
| Its version is not committed, and the other is, or it has made both | It sets that term's entries aside, and is refilled. |
| Both are committed | The two stay apart, as after a fork, and the operator chooses. |
| Neither is known to be, in an earlier term | It refuses the entries, until the third member commits one version. |

`TestALeaderThatIsRolledBackWithItsMemoryAcknowledgesNothingAlone` now plays seeds with and without an election, and with lost appends. It failed at its first seed before, and 3,000 pass.
Two more tests have the first and the third row. No virtual machine was tried.

**Cost.** Each append and each acknowledgement has 4 more bytes, and both ends take a CRC of one entry, which is nearly always in memory. That is on the path of every saved event.
The fourth release passes over those fields, so its nodes are only partly checked. A member that is refilled needs the other two to be up, and room beside what it has set aside.

| Not built | Why |
|---|---|
| Number the leader's messages | It may reach the old number again while its messages are lost. |
| Only compare the entries that an append repeats | An append that follows lost ones repeats none. |
| Have the leader step down | Its log may be the longest, so that it is elected again. |

**What is left** is claimed as a limit. These two runs leave A and C the same state and the same messages, while B is slow or cut off:

1. The leader A is paused at entry 10. It wakes, and must go on with C.
2. A saves up to 20 with B alone, and is rolled back to 10. It must not go on with C.

They do go on. B now keeps its copy and says so, where it used to be spliced. `TestWhatARolledBackLeaderHasSavedTwiceIsKeptApart` checks that, and `TestALeaderThatIsOnlyPausedGoesOnWithOneFollower` plays the first run.
An entry that the leader's log no longer has cannot be compared. In the simulator, an answer from before the rollback could still arrive, and made the Raft library panic, which restarts the node. No connection survives a real one, so the test lets those go by.

**Second opinion.** A reader who did not write it agreed with this limit, and that the new tests are as strict as the one which they replace.

Another reader agreed, and moved it to [the limits](../../docs/limits.md#the-cluster). A's memory and disk are the same in both runs, its clocks jump alike, and C has heard nothing. Only B knows, and to wait for B would stop a shard whenever one replica is down.
A hypervisor's generation counter would tell, where there is one, but that is evidence from outside, and none was tried. The test's last part demanded that A and C have the forgotten entry. It now demands that B has it.
