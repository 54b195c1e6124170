# Fixed: an `all` rule skipped a moment after a member returned

[The eighth check](../measurements/eighth-check.md) found 1.85 ms of a violation `clear`, once. A member had just restarted, the cluster had three shards, and it had been upgraded while running.

## Tracing it

A replay of the shard's saved log, with `experiments/replay` and the shard's share of the predicates, gave the same miss in 3 s. The upgrade and the shards had no part in it.
The export suggested that the member's end and its new run had come together, since they have one time of arrival. In fact the judge had a turn between them.

1. The search went on past the member's end, as it does for the witnesses that a last interval can still join.
2. At another member's opening, 14.6 ms later, it found none. It then had to wait, to tell whether [changes had crossed](clear-between-crossed-changes.md), and noted in `settledTo` that the moment needed no second search.
3. The member returned, and the search went back to its end. The note stayed.
4. It came to that opening again, now with a witness, and skipped it.

The time was `clear` up to the next opening of any member. That was 1.85 ms by luck: in `TestAMomentAtWhichTheSearchWaitsIsSearchedAgainWhenAMemberReturns` a whole proven violation of 86 ms was lost. No release had the note.

## The fix

| Option | Result |
|---|---|
| Keep no note, and search again after each wait | Not tried. A crowd's search is dear, and it can wait once for each member. |
| Tie the note to a hash of the intervals | Not tried. The same intervals can become a witness, when they outlast a member's gap or leaving. |
| Drop all that is known of the moment, in one function, when a member returns or the members change | Chosen. Both places had their own list of fields, and both lacked this one. |

An `all` rule with `for` has the same search, and the test covers it. A count keeps nothing of a moment at which it waits, and never goes back. A pair keeps such progress in its `sweep`, which it restores whole.

## Why the oracle missed it

The search must be waiting past an end when the return is saved, and must examine no other set of intervals on its way back. The old deliveries were in true order, or in bursts that leave the search waiting far earlier.

| World, on the faulty code | Seeds that show it |
|---|---|
| `ends`, live | 0 of 1,000 |
| The same with ten times the restarts, on three and on four processes | 2 of 2,000 |
| `ends-churn`: many restarts, slower changes, and each new run and the relay held up by up to 40 frames | 5 of 599 |
| That on four processes | 6 of 599 |
| Those two with mixed bounds, which spare most waits for a relay | 1 of 1,198 |

All of those seeds pass with the fix. Seed 40 of `ends-churn` is played in every run but a short one.

The new world also failed the audit of a count's stretches, at seed 85, where the audit asked too much. A member of a pattern with no `size` had left, and its return was saved over 5 s late.
Nothing can tell of that, and the stretch was reported when it came. The audit allowed for a member that a span does not name, but a count names one for four epsilons after it has left.
It now allows for that too, only if the late verdict is there.
