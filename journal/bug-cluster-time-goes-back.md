# When the nodes' clocks were set back, judging stopped for as long as the step (partly open)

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
Only the judge's dates move, not those that `explain` and `status` read, and only in a shard that is home to a measured process.

**Still open.** A shard that only copies its measured processes keeps the old dates. `TestAShardOfCopiesJudgesANewcomerByTheRuleThatWasAddedWhileTheTimeWasFast` is expected to fail.
Counting copies was tried, and brought scheduled changes forward. What is left to try is one decision for the cluster, in shard 0's log, which would also mend `explain` and `status`.
An independent test found that an `all` rule over a pattern reports nothing if its members closed before the fall and return after it. `TestAGroupWhoseMembersReturnAfterASetbackIsJudged` is expected to fail, and the cause has not been traced.
Nothing has been tried for the time that was still to be judged at the fall, or for a large group's stall, and neither has a test of its own.

[The oracle](oracle-weather.md) found that a pair of one measured and one unmeasured sender stops, if it is the step that makes the nodes wrong. The first's labels fall with the cluster's time, and the second's stay its readings,
so they share no time until the step is made up. `TestASetbackDoesNotStopAMeasuredAndAPlainSendersPair` is expected to fail.

A fix was tried and undone: the unmeasured sender's labels fell as well. Its arrivals give the amount only to within its delay, so its clock then had to be doubted. In the oracle's run the mixed pair got only `uncertain`.
And a pair of two unmeasured senders, which a setback does not touch today, lost all 222 of its violations to `uncertain`. A process has one label for all its pairs, so the one cannot be had without the other.
