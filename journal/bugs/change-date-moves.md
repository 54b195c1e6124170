# Open from the fourth release: a change of rules can get another date at an upgrade

A tester showed it at 29ccf4dc. All nodes died just as a change was answered, and came back on a stand-in for the next release. The date moved by up to 23 ms, also to before published verdicts of the old rule.

**Cause.** Shard 0 dated a change by how far its judge had got, and only the checkpoint that follows recorded that. In any shard, a judge that had got further applied the change late.

**Fix.** Shard 0 now holds its judging first, as the others do, so the entry itself has the date. A rehearsal that has passed that date goes back to its checkpoint, and rests for the last second or so before the change (`shard/overrun.go`).
`TestAChangeOfRulesThatNoCheckpointHasKeepsItsDateUnderTheNextJudge` has a slower and a quicker judge.

**Cost.** One more commit for each change. One that fails after its holds stops shard 0's judging for up to 3 s, like the others'.

**Weighed.** To record the date in the next tick would not do: gossip and the other shards tell it sooner. To look ahead in the log would make a rehearsal turn on timing, so that heirs would differ.

**A change that is sent to an upgraded node** keeps its date too. The fourth release holds whichever shards the request lists, so the new node lists shard 0, and the entry gets the date.
That release has no flag to say so, and a hold alone may be another request's. But it copies the request's number, and its own are odd, so an even one stands for the flag. A hold of 2 s lets some rules judge on, and then does not count.
`TestAChangeThatTheFourthReleaseWasAskedToHoldForKeepsItsDate` has those cases. It costs the old shard 0 a hold as well.

**What is left.** For a change that was sent to one of its own nodes, the fourth release's shard 0 wrote no date. In one execution its judge had decided up to T, and in another up to T + 20 ms, with no verdict between.
The logs are the same, and the answered dates differ. Only that judge's pace tells them apart, so a copy of it would, and this is no limit. The new judge's is now at least after the verdicts that were saved before the change.
From the real 29ccf4dc the date stayed the same in 17 upgrades of 17, since the two judges keep nearly the same pace. `TestAChangeThatTheFourthReleaseProposedKeepsItsDate` is expected to fail.

**With [the new judge](../decisions/taking-over-from-the-old-judge.md).** A node that finds a change after the fifth release's checkpoint runs the bridge, which is that release, and so dates it as before (`TestTheBridgeRedoesAChangeOfRulesThatNoCheckpointHas`).
The fourth release's changes are redone by the bridge's judge, which cannot be changed, so the bug stays for those. It also stays if no bridge is installed, for a change that was not held.
