# Open: a count's stretch bridges a break that the bounds show

Under `at_least: 1` and `for: 500ms`, a counts from 0 to 450 ms and b from 457 ms on. Their bounds are exact, and epsilon is 5 ms.

| b counts until | Right, and what the old judge says | The new judge says |
|---|---|---|
| 800 ms | `clear` | `possible` from 0 |
| 1,000 ms | `proven` from 457 | `proven` from 0, citing a's 450 ms |

The length that is proven is real, but the verdict is dated by another stretch, and cites that. If the members change, the proof is published again for the new group, though the condition may never last there.
A separate simulator with a true clock found such proofs in 7 of about 1,300 traces, whose `for` was mostly a few epsilons. `TestABreakThatBoundsShowEndsACountsStretch` shows it.

**Cause.** `link` joins any two witnesses of a count while the earlier is still a tip, since a member that neither cites may have stood in. A tip is kept for at least two epsilons, and `view` raises the reach of a count with `for` to as much.

**Tried.** To refuse a link beyond the window's reach changed nothing, because of that floor. A fix needs the clocks' own reach beside it, kept for each stretch and in the checkpoint.

**The other tests.** The plays on bad clocks ask only that a stretch lasted at some time before the next span, and a bridged break has no span. The timeline's test against true time drops "too short" for every proven verdict, but its default seeds pass without that.
