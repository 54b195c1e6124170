# A handover published a few violations again

At the handover from the fifth release's judge, a violation that was already published could appear again under `RULE/via/handover-N`, citing the same intervals.
Two loaded runs had 2 and 9 of them in about 24,000 violations, and `TestUpgradeToAnotherJudgeUnderLoad` showed it in 1 of 8 upgrades.

**Traced** by logging what each fence changed, in live upgrades. The fifth run had one. A takeover has two fences: one for the verdicts up to the old judge's checkpoint, and one for those saved since.

1. At its checkpoint the old judge had called a pair `clear` up to the very start of a violation, which it saved a moment later.
2. The new judge dated that violation 111 µs earlier, and so in published time. The first fence gave it a late name, and gave it again under its own, since it lasted 6.7 ms.
3. The second fence matched the first copy with the saved violation, which covers only one. It took the second copy for news.

**Fix.** What a fence gives again is marked `Restated`, and a later fence never takes that for news. It still goes out if it outlasts that fence's own verdicts.
To let a late copy leave the saved violation for the next would have mended this case. It would not mend a violation from before the checkpoint, of which the second fence knows nothing.

**A wrong guess** was that the judges date a violation more than a reach apart when frames are slow. The repeat came 7 s after its date only because the second fence holds everything until the handover.

## The checker was wrong too

It demanded an `uncertain relay` span before every late verdict of a pair, and so took any `via/handover-N` for a false violation, without looking whether it was a repeat.
One that the old judge never published is legal. It now gets the tests of any other violation, and may come once more under the rule's own name, as the guide says.
The checker does not test that such a one lasted over epsilon beyond the fence.

The same runs showed [a hole](handover-leaves-hole.md). One test covers both.
