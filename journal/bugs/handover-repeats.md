# A handover publishes a few violations again

Open. At the handover from the fifth release's judge, a violation that was already published can appear again under `RULE/via/handover-N`, citing the same intervals.
[The upgrade guide](../../docs/upgrading.md) says that the fence drops such repeats. Two loaded runs had 2 and 9 of them in about 24,000 violations. One was a plain pair, `proven` and then `possible`.

`TestUpgradeToAnotherJudgeUnderLoad` showed it in 1 of 8 upgrades in turn on an overloaded machine: a pair of HTTP senders, repeated 7 s after its date.
It marks just that finding as known. Any other still fails it.

## The likely cause

It is not traced. `Fence.Pass` gives a violation the late name only if `find` has no saved finding for it. Either the fence was never shown the saved verdict, or its finding was used up:

- `inheritSeam` shows the fence only the verdicts from one reach before the time that is compared. Two judges may date a violation further apart than that when frames are slow.
- A saved finding covers one verdict and is then deleted, in `Queue.sift` too. If the new judge gives the violation twice, the second passes.

The repeat above was dated soon after the upgrade began, which fits the first. The next step is to log both dates and `DoneWith` for a repeat.

## The checker was wrong too

It demanded an `uncertain relay` span before every late verdict of a pair, and so took any `via/handover-N` for a false violation, without looking whether it was a repeat.
One that the old judge never published is legal. It now gets the tests of any other violation, and may come once more under the rule's own name, as the guide says.
The checker does not test that such a one lasted over epsilon beyond the fence.

The same runs showed [a hole](handover-leaves-hole.md).
