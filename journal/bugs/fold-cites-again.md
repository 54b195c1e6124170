# At a handover, a fold cited a violation again

A tester showed it at 29ccf4dc. In a storm, each pair's first fold after the handover cited a violation from before its own start, for which a saved fold already stood.

**Cause.** The fence clipped a fold that straddled the seam, and had only the one violation that it cites. The rest of its time may have had none.

**Fix.** That rest is published as a `gap`, and is judged again like a returned member's. Its violations come as `RULE/via/PROCESS`. If the saved verdicts lack the cited violation, it is published late.

The same reading found another fault. A violation that outlasts a fold is published after it, and dated within it. If only the fold was saved, the fence dropped it. It now goes on from the fold's end.

**Tests.** `TestAFoldAcrossTheSeamCitesNoSavedViolationAndHidesNone`, and five cases of `TestOnlyNewsPassesTheFence`, one of which had demanded the clipped fold.

**The fix was incomplete,** as a tester found in 40 of 177 pairs. A violation that begins in the gap and outlasts it is the pair's own, and was also found when the gap was judged again.
That is now left out, as after a member's return (`TestAFoldThatIsJudgedAgainLeavesOutTheViolationThatOutlastsIt`). One pair in three upgrades still had it twice, since it began a late fold, and no fold is dropped.
It now begins none. Only runs on real nodes have shown that part.

**Cost.** One gap of up to a fold's length for each predicate in a storm. It is not judged again if the predicate has ended by then.

| Not built | Why |
|---|---|
| Cut the judge's folds where the saved ones end | A rehearsal meets each batch only after the entries that led to it. |
| Have a fold keep its last violation too | Most of a storm's time is passed over unread, so that is not known. |
| Join the rest to the next fold | That could last 200 ms, and there may be none. |
