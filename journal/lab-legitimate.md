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
