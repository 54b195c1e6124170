# A change of rules made a `gap` of a short stretch that had ended

**Found by** `skewmon verify --seed 901`, once, on 10c6b17d. It counts any needless `gap` against P3.

**How it shows.** A pair under `for: 150ms` matched for 117 ms, and parted 401 ms before its rule was changed. The leader had just been cut off. Those 117 ms were `uncertain gap`, though every state was saved.
SPEC.md says "A shorter stretch is `clear`". The error is on the safe side: it hides no violation and reports no false one.

**Cause.** Replaying a node's log with [the replay program](../../experiments/replay) gives the same gap, and prints in the judge showed why.

1. In the outage, one member had bounds with no upper end, and frames of both came 10 to 16 ms late. A window's reach goes by the clocks of whole pages, so it was the greatest, 500 ms, for 1.9 s. Before the outage it was 0.5 ms.
2. `measureTips` keeps a witness for a reach after its end, in case another follows. So this stretch was still open at the date of the change.
3. There `lasting.stop` called `leaveOpen` for every witness that was kept, as if it had lasted up to that date. That made a short stretch a `gap`.

So only a stretch that ends within a reach of the change was affected.

**Fix.** A pair's witness is not left open if bounds show that each member has an event after its end, and dated before the change (`partedBefore`).
Whatever took over from it is then dated before the change too, so it has been found. The replayed log has 3 gaps under that rule in place of 4, and no other rule's counts change.
A stretch with doubt beside it, or with a member that nothing measures, is left open as before.
So is that of a count or `all` rule, whose next witness may have other members. The test's story is `clear` for both without a fix; no other was tried.

**Wrong guesses.** The saved events alone give `clear`, since the gap needs the change. Wide bounds seemed ruled out by a story that had them and stayed `clear`.
But they widen the reach only beside a sign of skew, such as a late frame. And a story's pages hold one event each, so its reach narrows again at once.

| Weighed | Why not |
|---|---|
| Leave open only witnesses that end within two epsilons of the change | One line. It cures the test, and the replayed log has 3 gaps under that rule in place of 4. But by reading, a witness whose own end has wide bounds may truly have lasted to the change, and would get a false `clear`, which is worse. |
| Ask only whether the other member's own state outlasted the witness | It cures the first story, but not the log. There both members change state every few milliseconds, within their bounds of each other. |
| Search only each member's next 16 states | It does not cure the log either: one member has 16 within 6 ms. The first search that fails ends those of its stretch, so no limit was kept. |

**Test.** `TestAShortStretchWellBeforeAChangeOfRulesIsClear`. It also has stories whose bounds leave the order open. Those must not be `clear`, and the one-line cut above fails the two that it was run on.
