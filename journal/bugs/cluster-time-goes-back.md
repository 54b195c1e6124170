# When the nodes' clocks were set back, judging stopped for as long as the step

**Found by** an independent test of the clocks, which ran nodes an hour fast and set them right. The senders were measured and right. No verdict came after that.
If the nodes were fast only for a moment, the whole coming hour had been published as `clear`.

**Cause.** A measured event's label is its reading in the cluster's time, so it falls with that time. `writer.placeInTime` took the fall for the process's clock going back, and waited until the old
labels were passed, since a predicate's `from` may not decrease.

**A trial that was not kept** had each node add every fall to a carry, so that the cluster's time never fell. Nodes would have to save that time and agree on it, and frames to hold the carry.
And verdicts would stay an hour fast for ever, even after a fault of 3 s.

**Fix.** Labels now fall. A measured frame that arrives over 1 s before an earlier event's label moves all later labels back to its own (`track/setback.go`). Once all of a predicate's processes have fallen, it begins again
from there (`detect/setback.go`). Its verdicts stay in order by taking 1 ns each, so alerts still fire and resolve. Nothing is left of this once the time has caught up.
Memberships move back too: without that, a member that restarted was taken to have been alone in its `all` rule's group, and was reported by itself.
A first version also began `RULE/via/MEMBER` searches again, and dropped their link to a retrial, which a checkpoint restored. Replicas then parted in `TestExtremeInputNeitherStopsNorPartsReplicas`, so those are left alone.

**Tests.** `TestViolationsAreReportedInOrderOnceTheClustersTimeIsSetBack` plays eight stories under six kinds of rule. See also `TestANewcomerIsJudgedAfterTheClustersTimeIsSetBack`.
On real nodes with random traffic, prompt senders' violations went unreported only within about 0.1 s of a step. A later test showed that all time which was still to be judged is lost so: a cut-off sender's backlog, and 5 s of an `all` rule with no `size`.

**Cost.** For as long as the step, `from` and `to` do not say when, nothing folds, and a large group's pairs are all raised. Rules added later cannot judge the events that were moved.

**Changes of rules** kept their dates, so a process that began meanwhile was judged by the version of that earlier time, and all events were read under its epsilon.
When a frame's arrival falls along with its labels, the dates that arrivals had passed now fall too (`detect/setback_dates.go`). Only arrivals after a change count. Without that, an independent test of the fix showed that a process which returns later moves a change that was scheduled since (`TestAProcessThatReturnsAfterASetbackBringsNoChangeForward`).
`TestANewcomerIsJudgedByARuleThatWasAddedWhileTheClustersTimeWasFast` shows it under five kinds of rule. The same test found that a new copy replayed an old setback, so copies do not count (`TestACopyThatReplaysASetbackBringsNoChangeForward`). It also found that an `all` rule whose search had not reached
the change kept its old version, and that the test had been retimed past that case. The old version now gives way at the fall, and the test has both timings.
That at first also applied a change that was made after the fall, as a third test found (`TestAPairThatReturnsAfterASetbackKeepsItsRuleUntilTheChangesDate`).

**Other shards.** That moved only the judge's dates, not those that `explain` and `status` read, and only in a shard that is home to a measured process. Counting copies brought scheduled changes forward.
So each shard's leader now logs the cluster's time when it crosses a version's date, either way (`shard/setback.go`). It does so only while most references agree, and a reading that is out of date is dropped.
A shard that was away for both crossings takes them from another on its leader's node. The dates move at the shard's next measured frame, since an unmeasured sender's clock comes to the stated date only once.
They then move for its unmeasured pairs and quiet groups too, or a newcomer's pair with one of those had no verdicts. `explain` goes by the dates that the shard had when it gave the verdict.
Saving waits 0.1 s for such a fall to be logged, and each change costs each shard one more entry. See `TestAChangeStaysInForceWhenTheClustersTimeIsSetBack`, `TestASetbackBringsNoPendingChangeForward`
and `TestAChangeStaysInForceInAShardThatIsToldOfASetback`. On three real shards, three of four new pairs had been judged by the old rule, and now none is, whether the nodes were stepped or restarted.

**Groups that form again.** An independent test found that an `all` rule over a pattern reported nothing if its members closed before the fall and returned after it. The new search began where the last had ended, which was now in the future.
It now begins at the first return. Members that left before the fall are cut off there, as is a search of the vacancy, and a set of members that comes again goes on from its last verdict.
See `TestAGroupWhoseMembersReturnAfterASetbackIsJudged` and `TestNewcomersAndAMemberThatReturnsAfterASetbackAreReportedOnce`.

**Runs that end near the fall.** An independent test of that fix found a false `clear`. A member restarted just before the fall, and its old run kept its seat for as long as the step, since only stints of processes that showed no fall were cut off.
A stint that ends before its process's fall is now cut off too (`TestARunThatEndedJustBeforeASetbackKeepsNoSeat`). It also found needless doubt: a search that had not begun kept what was said before the fall.
It now drops that (`TestAGroupThatHadNoVerdictBeforeASetbackIsNotDoubtedWhenTheTimeCatchesUp`).

3,000 random stories of three members then showed two more faults. A member that closed between two setbacks kept its seat (`TestAMemberThatClosedBetweenTwoSetbacksKeepsNoSeat`).
And a member that returned made the search follow the same setback again, which cut off others that had closed since, so a part of the group was reported (`TestAMemberThatClosesAfterASetbackKeepsItsSeatUntilThen`).
Stories with a missed or wrong report fell from 301 to 157, and none that had been right went wrong. Not all of the rest were traced.

A search drops its old doubt only once for each fall of a member. At first it read all its members' events again at every turn in which doubt remained, and `TestExtremeInputNeitherStopsNorPartsReplicas` did not end.

**A member that returned within 1 s before the date of its close** showed no fall, so it joined late, and the others were reported without it as `possible`.
The size of a fall now counts the time that the process was away, by a reference that both events share, or else by its own clock (`track.SetBackBetween`).
See `TestAMemberThatReturnsAsASetbackCatchesUpWithItsCloseJoinsAtOnce`.

**A group of only new names** had no member that showed the fall, and so no verdicts. A frame is now compared with the last events of fellow members that have left, and a newcomer's with those of one that is quiet (`detect/setback_fellows.go`).
If it happened later and arrived earlier, both are given the setback. Restarted nodes share no reference, so the senders' clocks give the time between them.
The order must then be proved too: the frame answers a later acknowledgement, or is a copy that a later roll call lacked.
See `TestAGroupOfOnlyNewNamesIsJudgedAfterASetback`, `TestNewNamesAreJudgedInTimeThatWasDecidedForOthersBeforeASetback` and `TestFramesThatWereHeldUpShowNoSetback`.

**Two setbacks within seconds** left an `all` rule without its violations. A search told setbacks apart by their dates, and one that had decided nothing since the first did not go back.
Each member now notes which of its falls the search has absorbed (`detect/setback_search.go`). A search over a pattern also waits for a member whose newest event is from before the fall.
See `TestAGroupIsJudgedAfterTwoSetbacksWithinSeconds` and `TestAMemberThatIsQuietAtASetbackKeepsItsSeat`.

**A pair whose member returned just before the step** waited for the date of that return, unless a frame of its own shard moved the dates. It now starts at the fall (`TestAPairIsJudgedIfOneReturnedJustBeforeASetback`).
A first version also moved pairs of which one had joined since, and those reported each violation twice.

The first three showed on real nodes, and no longer do. Of 4,000 random stories with prompt members, those with a false report fell from 55 to 0, and those with a miss from 278 to 4.
Those four are pairs whose two falls end on the same nanosecond. With members that are quiet for seconds, the counts fell from 136 to 0 and from 233 to 5.
With frames that are saved late, misses fell from 821 of 8,000 stories to about 115. Four of those stories gained one miss, repeat or false `possible`, each after two steps.
Stories with no setback gave the same verdicts as before.

**That wait did not end** if the senders were set back too, and the nodes then restarted. An independent test of the fix found it: every `all` rule over a pattern stopped, with nothing under `waiting`.
No new event shared a reference with the fall, and by its sender's clock each was older. In one random story, a search also started over without end.
Without a shared reference, an event must now have been saved by the time that the fall was noted. So a member's next event ends the wait, or else `max_silence` does. See `TestAGroupIsJudgedIfTheNodesRestartAfterASetback`.
Allowing 3 s more for late frames was tried. It helped no count, and doubled the stories with a miss after a restart.

**Old states were reported with new ones, as `proven`,** if the senders were set back too and the nodes then restarted. Random stories found it, and it showed on real nodes, those of release ea9b131 too.
A member that is absent at the fall keeps its labels, which are now in the time to come. Only a shared reference showed that its clock differs from the others', and restarted nodes share none.
Its events from about a frame's label on are now put in doubt, once that frame shares no reference with its last, was sent after it, and arrives before its date (`Detector.distrustAbsent`).
Each frame is compared with recent departures. A process that has fallen is compared with all others when it loses a reference, which covers those that were killed or are quiet.
See `TestAStateFromBeforeASetbackIsNotMatchedWithOneFromAfterARestart`. Of 1,500 random stories, those with such a report fell from 16 to 0, and with quiet members from 15 to 2. No more had a miss.
That time is now `uncertain`, as it is with no restart.

## Still open

**A member that is held up from before the step until the time has caught up** loses violations. The same test found it. With a step of 9 s and a hold of 10 s, its pairs and `all` rules missed the first 3 s after the step,
on real nodes, and that time was mostly `clear`. Code from before the wait above does the same. Its backlog arrives after the date of its last event, so it shows no fall.
`TestAPairIsJudgedIfOneWasHeldUpUntilASetbackWasMadeUp` is expected to fail. No fix was tried.

**If the senders are set back too, and the nodes restart,** an absent member's earlier states may still be reported with others' later ones, as `proven`, above all with several shards, or if no process that showed the fall goes on sending.
A newcomer's first frame answers nothing, so it may only have been held up. `TestAStateFromBeforeASetbackIsNotMatchedWithTheFirstFrameAfterARestart` is expected to fail.
A newcomer's later frames are compared only with members that have left, over 1 s ahead, and not at all if they are copies. Nodes may differ a little, and a copy may be held up with no setback.
With copies, stories with such a report fell only from 47 of 1,500 to 39. On three real shards with no sender across the restart, one of three false reports remained.
Two of the 1,500 stories without copies report a part of a group as `possible`, as before. Those were not traced.

**A pair whose member returned just before the step, and whose next frames are saved late,** may get no verdicts until the time catches up. Its start is moved with the dates, and it takes that for having followed the fall.
The fix above does not reach it, since it has decided a moment by then. `TestAPairIsJudgedIfOneReturnedAndWasHeldUpAtASetback` is expected to fail.

**New names show nothing** against members whose events have expired or were not measured. Nor do they if the nodes restarted and the senders' clocks were set back too.
After such a restart, 1 of 4,000 stories with quiet members still reported a part of a group as `possible`. It was not traced.

**Time that was still to be judged** is `uncertain`. `TestABacklogFromBeforeASetbackIsJudged` is expected to fail. A fix was tried: earlier labels were shifted by the step instead of flattened, and predicates went back as far.
That found the backlog's violation, but not those of an `all` rule's last 5 s. It also gave a false alarm: a backlog from before a change of rules was judged by the new ones, as `proven`.
Dates and memberships would all have to shift by just the same amount, and nothing gives that amount once the nodes have restarted.

**A group with no room for all its pairs**, which takes over 2,000 members, stalls. `TestAGroupWithNoRoomForAllItsPairsIsJudgedAfterASetback` is expected to fail. One of 500 kept up, at about twice the judge's usual work.
A fix was tried, in which each guest began again at its fall and its pairs stayed quiet. Quiet spans cannot be dated 1 ns apart, so those pairs had none until the time caught up, and no `uncertain` for what was lost.
With prompt members it found all 359 violations. When one member showed the fall 3 s late, a violation went missing, so it was not kept.

**A pair of one measured and one unmeasured sender.** [The oracle](../decisions/oracle-weather.md) found that it stops, if it is the step that makes the nodes wrong. The first's labels fall with the cluster's time, and the second's stay its readings,
so they share no time until the step is made up. `TestASetbackDoesNotStopAMeasuredAndAPlainSendersPair` is expected to fail.

A fix was tried and undone: the unmeasured sender's labels fell as well. Its arrivals give the amount only to within its delay, so its clock then had to be doubted. In the oracle's run the mixed pair got only `uncertain`.
And a pair of two unmeasured senders, which a setback does not touch today, lost all 222 of its violations to `uncertain`. A process has one label for all its pairs, so the one cannot be had without the other.

## Closed

All of the above was deleted, with its tests. [The cluster's time no longer falls](../decisions/cluster-time.md), so no judge sees a setback.
