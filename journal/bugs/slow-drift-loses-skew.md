# A pair that began on a slow path forgot its skew

[Comparing a swamped group with lone pairs](crashes-in-a-group.md) left 4 of 300 logs with `clear` time where the lone pair kept `skew`. In those four the clocks were truly within epsilon. But of 500 further logs with slow paths, five had such time with clocks truly beyond it, by up to 12 ms against 6.

**Cause.** A pair keeps skew that measurements have shown, while a slow path hides it. One that began later, as after a member's restart, only estimated that from the clocks' summaries. Those lose the last fine measurement once a clock drifts out of its range. Nor was skew kept that showed in the pair's very first events.

**Fix.** A new pair sweeps again from where both clocks were measured well, as one that is raised from under a blanket already did. This holds for small groups too.

**Cost.** A pair that begins on coarse clocks reads back up to 256 events or 16 s, charged to its rule.

`TestAPairThatBeginsOnASlowPathKeepsTrueSkew` compares with the true offsets.

## Left in the first judge

3 of 1,200 logs still have it. In two, a blanket is lifted while the partner drifts on a slow path, whose summary no longer says that it was ever measured well. So the pair is not raised. To sweep for each coarse partner would cost a distant group by its pairs. A pair also goes by the estimate if the path slowed before the events that it reads back.

**Left to try.** Let a clock's summary keep the date of its last fine measurement, wherever it has drifted since.

`TestAClockThatDriftsOnASlowPathKeepsItsSkewWhenABlanketLifts` was expected to fail.

## Ended by the new judge

A pair remembers nothing, so it does not matter when it began. The last narrow measurement stays in the clock's own record. In `internal/testbed/scenario/testdata/clocks/known.txt` a member joins after the drift, and their overlap of 1 ms is `uncertain`. `TestTheStoriesOfEndedBugs` loses none of 393 violations. Time with no match in reach is `clear`, by its bounds.
