# Fixed: a count's stretch bridged a break that the bounds show

Under `at_least: 1` and `for: 500ms`, a counts from 0 to 450 ms and b from 457 ms on. Their bounds are exact, and epsilon is 5 ms.

| b counts until | Right, and what the old judge says | The new judge said |
|---|---|---|
| 800 ms | `clear` | `possible` from 0 |
| 1,000 ms | `proven` from 457 | `proven` from 0, citing a's 450 ms |

The length that is proven is real, but the verdict is dated by another stretch, and cites that. If the members change, the proof is published again for the new group, though the condition may never last there.
A separate simulator with a true clock found such proofs in 7 of about 1,300 traces, whose `for` was mostly a few epsilons. `TestABreakThatBoundsShowEndsACountsStretch` shows it.

**Cause.** `link` joined any two witnesses of a count while the earlier was still a tip, since a member that neither cites may have stood in. A tip is kept for at least two epsilons.

| Option | Outcome |
|---|---|
| Refuse a link beyond the window's reach | Tried. It changed nothing, since a count with `for` raises that reach to two epsilons. |
| The same, by the reach of the clocks at the break | Not built. One member with wide bounds, which need not even satisfy the rule, would bridge everyone's breaks. |
| Test the earlier witness against the later | Wrong on paper. A spare member with wide bounds may have outlasted the cited one, and one that seems to begin later may have begun first. |
| **Ask the whole group, wherever the labels show a lapse** | Chosen. |

**Fix.** Take the first member that truly enters a counting state, of those whose labels are at or after the lapse. Until then only earlier spells can make up the total.
So the break is sure if too few of those pass the tests of a violation against any such entry. Messages count, and an entry that is not saved yet is waited for, so batching changes nothing.

A stretch's greatest length now goes by the clocks of each member's events on both sides of its two ends, and no longer by the windows' reach. Its other events are further off, whatever their clocks.

**A wrong guess.** Members that counted already seemed not to matter as entries. But a new state of theirs makes a witness, which may lie before the break, and one stretch then had two verdicts (the oracle's seed 2).

## Against the labels' order

Where the labels showed no lapse, nothing was asked. So if a let go at 452 ms and told b, whose slow clock read 450 ms, their two short stretches were one `possible` violation.
A story confirmed that reading: `TestAHandoverByMessageEndsACountsStretchAgainstTheLabelsOrder`.

The group is now also asked when a new witness is found to have begun after the one before had ended. Spells that end between the two labels are then tested too.
To ask at every rise near a witness's end was not built: a count near its limit would pay a walk and a wait for each, where this pays only after a message has parted two witnesses.

At first a silent member was not counted as one that may have stood in. Two witnesses at one label then had a verdict each, with no doubt between them (seed 366 of `TestLateEventsClearNoStretch`). The group is now asked only while all its members are known.

**What is left.** A group of over 64 is not asked. Nor is any if the new witness is found before the label at which the old one ends.
