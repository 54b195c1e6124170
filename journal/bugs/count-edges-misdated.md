# Fixed: a count's verdicts were wrong at a member's return

Fresh seeds of the oracle's tests of counts found two faults, each in one story of some hundreds or thousands.

## Clear beside an unknown state

A member's state is unknown, and then matches. A message shows that its partner had moved to another matching state by then, though that move has the later label. The time between the two labels was `clear`. So it was when a member's stream ended just before a partner's move, with the later label.

**Cause.** The test of [crossed changes](clear-between-crossed-changes.md) weighs each interval that came too late, or went too soon, as the state that took its place. It gave an unknown state no weight, where the rest of a count gives it the most.

**Fix.** It now counts in full. If the total needs it, the time is a `gap`, and not a crossing. A member that has left a pattern's group still weighs nothing. The first attempt missed a stream's end, and gave the reason `skew`.

**Cost.** Gaps can be longer by as much as the clocks differ. A crossing is weighed twice, with the same answers from messages.

`TestNoTimeIsClearBetweenAnUnknownStateAndAChangeThatCrossedIt` shows it. [Other kinds of rule](clear-after-crossed-gap.md) still have such a span.

## A proof from before its witness

Under `for`, a stretch begins while a member is silent. That member's backlog then proves a stretch of its own, which by their labels runs into the first. The first was published as `proven`, with its own date and witness, though the condition had lapsed for 1.2 ms before that.

**Cause.** A proof could use any time that the members' events showed, even if all of it came before the witness.

**Fix.** If a proof begins before its stretch does, each member that it relies on and the witness does not cite must surely last until the witness has begun. The backlog's own stretch is reported under `RULE/via/MEMBER`, as it was.

**Cost.** Such a proof waits for an event that surely follows the witness's start. Without one, the later stretch is not `proven`. Of 15,000 stories under `for`, three lost a proof. In two the stretch is `possible`, and the backlog's is `proven`. In the third, seed 6000214 of `coarse-offsets`, a witness lay for 2.8 ms between two skew windows. That time is now `uncertain`, though its proof was true.

| Also tried | Outcome |
|---|---|
| Ask that of cited members too | Stretches of `for: 1ms` lost true proofs, as after a crossing. |
| Ask it only if the proof is older by a whole reach | The story still failed: a later rule's epsilon had made the reach 80 ms. |
| Ask it only once the sweep has resumed a silent member | It still failed: the backlog had come before the sweep began. |

`TestABacklogProvesNoStretchWhoseWitnessMayHaveComeAfterIt` shows it.

## Fresh seeds

With both fixes, 600 fresh seeds were played in each of 50 worlds, with and without `for`. Of those 60,000 stories 21 failed, and each fails in the same way without the fixes. [They are listed apart](count-briefly-clear.md).
