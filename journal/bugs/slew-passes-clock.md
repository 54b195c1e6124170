# A slew that passed a measured clock ended the doubt of it

**Found by** a check of what [the fix for slews](step-in-a-slew.md) had left.

**What happened.** The nodes start 0.5 s fast and are set right, so the cluster's time slews. One process is measured, gives no `offset`, and has always been 300 ms fast.
Its partner is right and says so in its `offset`, and nothing measures it. The pair is `uncertain` until the cluster's time passes the fast clock. For about 0.1 s it is then judged as if the clocks agreed.

`TestASlewThatPassesAMeasuredClockEndsNoDoubt` shows it. Before the fix, on its seed, a state that ended at about 2.51 s and one that began at 2.74 s were `proven`, on the declared epsilon, and other time was `clear`.

| The partner | Nodes set right, a fast clock | Nodes set back an hour, a slow clock |
|---|---|---|
| Gives an `offset`, and is not measured | Wrong on both seeds that were tried | `uncertain` |
| Gives an `offset`, and is measured | `uncertain` | `uncertain` |
| Gives nothing | `uncertain` | `uncertain` |

**Cause.** A measurement is a place against the cluster's time, and an `offset` is one against true time. `Agree` compared the two.
The earlier fix withheld that in a slew only from partners with no bounds at all, by borrowing the limit that steps put on a partner's blur. An offset is a bound, so it passed.

**A monitor could know.** Each frame says that the time was slewing, and so was wrong. Against the node's steady clock the fast clock never moved, so nothing showed that the two had come to agree.
Beside nodes that stay as far out there is no such sign, and that is [a limit](../../internal/judge/README.md#what-cannot-be-caught).

**Fix.** A clock now says that it was measured in a slew (`Clock.Slewing`). It then agrees with no unmeasured clock, and its place excuses no partner whose `offset` reaches past epsilon.
Pairs, `all` rules and the envelopes of large groups each follow that, and the borrowed limit is gone.

| The same fast clock, and | Before | After |
|---|---|---|
| A right partner with an `offset`, in a small or a large group | `proven`, `clear` | `uncertain` |
| The same, with a false `offset` of its own | `proven`, `clear` | `uncertain` |
| A partner that is 100 ms slow and says so, unmeasured or measured over a path of 0.5 s | `possible`, `clear` | `uncertain` |

| Option | Outcome |
|---|---|
| Make the borrowed limit cover offsets too | Not built. It applied only within two epsilons of the cluster's time, and the last row goes wrong 100 ms from it. To apply it everywhere would raise every pair of a large group for the whole slew. |
| Withhold agreement only from a measured clock that gives no offset, as first proposed | Not built. It leaves the second row: as the time goes by, the measurement seems to bear the false offset out. |

**Cost.** A right measured clock's pair with an unmeasured one is `uncertain` until the slew ends. With fine bounds it already was, but for the last epsilon of the slew.
`TestAMeasuredClockAgreesWithAnOffsetOnceTheSlewEnds` requires the doubt to end within 0.1 s. Measured clocks that give no offsets are judged against each other as before.

**On real nodes** the fault did not show in four runs before the fix, and why was not traced. The nodes restarted 0.9 to 2 s back, under two Go senders. The pair was `uncertain` throughout, before and after.

**Why the weathers miss it.** Their audit compares offsets only where each measured clock gives one. An arrival shows only an unmeasured clock that is ahead, and this one is behind.
It also allows a false proof by epsilon where it knows of no evidence.
