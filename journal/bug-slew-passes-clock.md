# A slew that passes a measured clock ends the doubt of it (open)

**Found by** a check of what [the fix for slews](bug-step-in-a-slew.md) had left.

**What happens.** The nodes start 0.5 s fast and are set right, so the cluster's time slews. One process is measured, gives no `offset`, and has always been 300 ms fast.
Its partner is right and says so in its `offset`, and nothing measures it. The pair is `uncertain` until the cluster's time passes the fast clock. For about 0.1 s it is then judged as if the clocks agreed.

`TestASlewThatPassesAMeasuredClockEndsNoDoubt` shows it. On its seed, a state that ended at about 2.51 s and one that began at 2.74 s are `proven`, on the declared epsilon, and other time is `clear`.

| The partner | Nodes set right, a fast clock | Nodes set back an hour, a slow clock |
|---|---|---|
| Gives an `offset`, and is not measured | Wrong on both seeds that were tried | `uncertain` |
| Gives an `offset`, and is measured | `uncertain` | `uncertain` |
| Gives nothing | `uncertain` | `uncertain` |

**Cause,** as read from the manual and not traced in the code. Doubt from an offset ends when measurements put the partner within epsilon of it. That compares a place against the cluster's time with one against true time.

**A monitor could know.** Each frame says that the time was slewing, and so was wrong. Against the node's steady clock the fast clock never moved, so nothing showed that the two had come to agree.
Beside nodes that stay as far out there is no such sign, and that is [a limit](../docs/clocks.md#what-cannot-be-caught).

**The likely fix** is not built: while frames are `slewing`, let no measurement stand for agreement with another's `offset`, as none does with a clock that has no bounds.
The cost is that a right clock's pair stays `uncertain` until the slew ends.

**Why the weathers miss it.** Their audit compares offsets only where each measured clock gives one. An arrival shows only an unmeasured clock that is ahead, and this one is behind.
It also allows a false proof by epsilon where it knows of no evidence.
