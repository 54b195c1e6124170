# Under `for`, a burst of changes stalled the rule

**Found** by two independent tests, of the judge and of the system's limits, in the sixth release. It was a regression.

**How it showed.** Two processes each change 250 times within one epsilon, once. Neither their next violation nor another pair's was reported for over 20 s, and the senders got 429. `check` took 0.1, 0.7 and 10.6 s for 50, 100 and 200 changes, which is the fourth power. The fifth release took 0.4 s for 200.
With 100 towers at 2,000 changes a second, 0.3 s on one channel under `for: 100ms` made later violations over 60 s late. Without `for` nothing was late.

**Cause.** n changes on each side make up to n² witnesses. A pair's stretch kept each as a tip for two epsilons, and linked and measured each new one against them all.

**Fix.** `timeline/crowded.go` takes over once a pair has more than eight tips.

- A tip gives way to a later witness of the same two runs of like states, and that one then stands for the runs. One channel leaves two tips.
- A witness is linked only with the tips whose spells lie in its own runs or just before. The tips are in the order of time, so most are not looked at.
- Deep within two such runs a candidate is not tried, if the one with either member's next spell is among the findings (`timeline/deep.go`).
- Tips are measured four times in an epsilon, and not before each finding. Those that retire are removed in one pass.

250 changes on each side now take 0.4 to 1.5 s, by the pattern of channels. The 100 towers took 791 µs an event in [the model](../../experiments/slow-messages), and take about 20. Of the 18 candidates for each event there, two are tried.
On real nodes of one core each, the violations after that storm now wait 5 s, and those after the burst 1 s. A rule with `for` still does not fold, so it cannot keep up with such a storm for long.

**Wrong guess.** To stop weighing once a stretch is proven would not have helped: the burst is over long before `for` is.
Nor can a tip be dropped just because another outlasts it. A witness with one older spell could then find nothing to follow, and a stretch would be cut into two that are `clear`.

**What the first fix broke.** A tip that gave way was not weighed. But on wider bounds than its successor's it may make the stretch `possible`, and whether a pair is crowded depends on the batches. So may one whose clock then falls. Seeds 292 and 107 of `TestBatchingChangesNoStretch` showed that.
A tip now gives way only on the same clocks with no fall, or if it can neither lengthen nor prove its stretch. `TestATipOnOtherClocksIsWeighedThoughAPairIsCrowded` has both seeds.

An independent test then found a stretch with two verdicts. Of two stretches of one label, the one with the earlier tip took in the other, and a proven one cannot be taken in. Tips that give way change that order. The stretch that was begun first now wins, which `TestOfTwoStretchesOfOneLabelTheFirstTakesInTheOther` checks.

**Tests.** `TestABurstUnderForCostsNoMoreThanItsWitnesses` had 16 times the counted work for twice the changes. `TestStretchesOfDenseChangesAgreeWithTrueTime` checks crowded pairs against true time.
On 80 of its seeds the violations were the same as with none of this, field for field. The other tests of stretches pass on 200 seeds with the limit of eight set to none.
