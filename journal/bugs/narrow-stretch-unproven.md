# Fixed: a count's stretch is `possible`, though its bounds prove it

**Found by** porting the exact test of [narrow-proof-spoiled](narrow-proof-spoiled.md) to the new judge. The old one proved these.

**How it shows.** Five members with bounds of different widths each hold once, for about the rule's `for` or half of it. In 16 of 500 such stories, every timing that the bounds allow makes the stretch long enough, and it is not `proven`. None is proven falsely.

**Cause,** probably: a stretch is proven by a chain of proven witnesses, and [one witness cannot both link up and have the narrowest clocks](../decisions/counts-on-the-new-judge.md#under-for).

**Test.** `TestANarrowStretchIsProvenJustIfEveryTimingMakesItLongEnough`.

## The fix

There were three causes. Each row includes those above it.

| Change | Proofs missed |
|---|---|
| None | 16 of 500 |
| A witness continues the chain that proves the most, and not the one that is dated first | 32 of 3,000 |
| An ended witness is tried again with its members' later events. The first after its end may be a heartbeat. | 19 of 3,000 |
| The spare witness is the one that surely began first, and an ended witness has an heir | 1 of 20,000 |
| An heir that ends sooner by its labels has heirs too | None of 50,000 |

Which members last longest shows only afterwards, so no choice at a witness's start can be right. The spare one had taken the narrowest clocks as a guess.
Now, two epsilons after a witness has ended, the court picks the runs that had surely begun by its end, and surely lasted longest. They take over its chain. That is the greedy cover of an interval, and each link is tested as any other is.

A sweep of the members' sure times was the alternative. It would read the whole stretch again, which may be hours long and have expired, or else be a second way to prove things.

**Cost.** An heir is sought only in a group of up to 64, for an unproven stretch that goes on or is nearly long enough, and where no witness with as good a chain goes on. On five busy loads of 8 and 48 members, tests of pairs rose by under 3%, and terms read by under 7%.

**Wrong turns.** Heirs could have gone round for ever between a wide clock and a narrow one, so only one whose labels advance stays as a tip. And an heir first took in a member that had joined late, whose time belongs to the late pass, and so hid a `gap` (`declared`, seed 26).
One more miss, seed 112520, was the test's: an heir began at the very instant at which its forerunner surely ended.
