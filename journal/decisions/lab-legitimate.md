# What the lab calls converged

## The problem

"Legitimate" meant that no edge was in conflict. A maximal independent set cannot say "no member is next to me" of one edge. So a broken variant, in which every tower only leaves,
converged in all 160 runs of a trial, sooner than the right one (1.64 ms against 3.45), and reversed which mode won.

## Options

| Option | Why not |
|---|---|
| Let the program give more rules to the monitor | Maximality needs a rule over each neighbourhood, and a token ring a count. The rules have neither. |
| Only ask whether a tower is enabled | The broken variant is at rest: it is wrong, not restless. |
| Only `Legitimate` | A program without it, whose conflict is too weak, still converges while its towers move. |
| Add the true "some tower is enabled" to the monitor's views at all times | For the lab's own programs it holds exactly while there is a conflict. The monitor's figure would become the truth, and the check of its range would pass by construction. |
| **Both tests, on the true states, only while no edge is truly in conflict** | Chosen. |

The last adds nothing to `channels` and `matching`, so their figures stand, and a test holds that. It is also what keeps it cheap: towers are asked again only if they or a neighbour changed, and not at all during a conflict.
Resting is the default, since a forgotten `KeepsMoving` shows as "never converged", and a forgotten "must rest" would show as a good result.

## An independent test

From a module of its own, on a ring of 20, with six trials in each mode on each engine: a maximal independent set always converged, and its broken variant never. Dijkstra's token ring converged with `KeepsMoving`, and a panic in `Legitimate` named its line.
Without `KeepsMoving` the ring still converged in 17 of 24 runs with a crash, about when that stopped its token: a tower beside one that is down stands as it did.
So the token's last holder came to rest, and the next was never asked. Now towers at and beside a crash are asked too, on their last states, for as long as the time is unsettled. A crash can so prolong such time, but cannot begin it,
and the programs that the monitor sees whole keep their figures.

Every folder from ddd3f41 failed `lab replay`, for one reworded phrase in the report. That phrase now appears only for a program with a goal, and `tidewell`, `recovery` and `hopping` replay byte for byte.
`matching.yaml` does not: in 2 of 48 runs a mean recovery grows by under 0.01 ms. Its graph has two towers with no neighbour, whose wrong flag no edge can show, so "adds nothing" holds only where every tower has one.

## Three programs with a goal

The token ring, the spanning tree and the independent set each have a broken variant in the tests, which comes to rest with no edge in conflict.

The ring's showed a hole. If tower 0 never passes the token on, all counts become equal. That is exactly one token, so `Legitimate` holds for ever, and `KeepsMoving` only waived the test for rest.
A dead ring would have converged sooner than a live one. So a program that keeps moving is now unsettled while no tower is enabled.

The ring has twice as many counts as towers, since each tower acts on a copy. In the independent set only the higher of two members leaves, so that it needs no luck in timing.
