# A restore across an earlier release's split left a time with no verdicts

**Found by** the [fix for this release's splits](restored-split-loses-verdicts.md), by reading.

**How it showed.** The second release split a shard. The parent was restored from before that, and the child from after. Every event could be read, but 80 of 208 violations were never reported.
A cursor from before them got 410, and a reader with no cursor passed over them.

**Cause.** That release's child expired all that it inherited at birth, and the parent's copy is in its lost tail. The expiry cannot be taken back, since it gave those predicates' numbers to others.

**Fix.** Before it parts again, the parent tells the child how far it has published each pair, and by which rules. The child has the events. It judges each pair again from there up to its own first verdict,
and publishes the violations and doubts as `RULE/via/FIRST`. Readers go from the parent's last verdict to the child's first. Only a parent that lacks the split asks, so an upgrade repeats nothing.

`TestARestoreAcrossAnEarlierReleasesSplitGivesEachViolationOnce` restores that release's folders. `TestAnEarlierReleasesChildJudgesAgainWhatARestoredParentLacks` compares with a shard that never split.

**Cost.** The child pauses once, for about 2 s at 724 members, and to find each pair's first verdict. The time gets no clear spans. The parent knows a large group's quiet pairs only by their slower member, so violations from just before its archive can be repeated.
A first version went by the faster member, and by the end of a published gap, and so lost late events' violations. `TestALaggingMembersLostTimeIsJudgedAgain` and `TestAReturnFromSilenceInLostTimeIsJudgedAgain` show that.

**An independent test of the fix** found two silent losses.

- Both members changed at the parent's last label. One violation there counted the label as published, and the next was dropped. That label is now judged again, which repeats the first (`TestAViolationThatBeginsAtTheParentsLastLabelIsJudgedAgain`).
- The child had split too, and was asked before it had parted again. It dropped its own child's pairs, or its verdicts on them were hidden. It now refuses until it has parted, so the parent waits for the grandchild too.
  It also keeps lost time at a split (`TestLostTimeIsJudgedAgainThoughTheChildSplitsMeanwhile`). `TestARestoreAcrossNestedSplitsGivesEachViolation` covers the restore, but does not force the race.

**Nested splits, with the newest archives started last.** A child that has not heard of its own split cannot refuse. That showed in 2 of 7 starts of all nine nodes at once, and had two causes.

- The newest archives' roster undid the parent's move of the gate, after any release's split. The parent now keeps each parting in its own store, and puts it back in a roster that lacks it. It is not read until then.
- `Roster.Shows` hid what the child had judged again on its own child's pairs. If a shard has ever judged lost time, its verdicts under `RULE/via/` are now shown past the gate. Other late verdicts there may then be repeats.

`TestNestedSplitsLoseNoViolationIfTheNewestArchivesStartLast` shows both.

**The rest** is published as a `gap` under `RULE/via/*`.

- That release kept only the newest rules. If they changed twice in the lost time, the version between is in no archive. Rules that are the same on both sides are still judged (`TestLostTimeUnderLostRulesIsAGapAndTheUnchangedOnesAreJudged`).
- A `pairs` group of over 724 members gets one gap for the whole rule. To judge all of its pairs was tried: at 1,500 members the shard stood still for 8 s and took 2.2 GB.
  Both grow with the square, and a group may have 50,000. The entry is committed, so a child that ran out of memory would do so at every start. `TestAHugeGroupsLostTimeIsJudgedAgain` is an expected failure.

**Closed as a limit.** The rest is now [lost time](../decisions/lost-time.md), which alerts and which no filter hides. The marked test demanded verdicts that no archive can give, or only by stopping the shard, and now demands that gap.
