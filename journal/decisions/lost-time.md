# One gap for time whose names are lost

## The problem

Three faults leave time that cannot be judged, and also lose whose time it was: a restored shard misses a version of the rules that is no longer kept; a restore across an old split loses verdicts; a full shard forgets names before another copies them.
Each had its own gap, under names that were guessed. A lost version's rules were rebuilt from outlines, with the edges of the versions around it or the first two members of a list. So a rule could get no verdict,
`process=` hid gaps from the very readers that they concerned, and none raised an alert, since verdicts under `/via/` never did unless violated.

## Options

| Option | Why not |
|---|---|
| Guess better, or keep more of each version | Tried before: 128 MiB of stored rules after 64 changes. Any bound only moves the case. |
| A gap for every present predicate | Up to 65,536 verdicts a rule, as it was, and still none for a predicate that no longer exists. |
| One name for all such gaps | Two shards, or two causes in one, would publish out of order under it. |
| **One gap for all rules and processes, each under a name of its own** | Chosen. |

It says more than may be true: a subscriber to an untouched rule gets it too. That is the safe side, and these faults need a restore or a full disk. The outlines left the log entries, and 80 lines of guessing went.
The alert shares its kind with verdicts that expired unread, since both mean that a violation may never page.

## An independent test

On six nodes, shard 1 was restored from before a version of the rules of 2 MB. It published one gap, from that version's date to the next one's. Filters by rule and by process gave it on both shards' nodes, `watch` and the page showed it,
and it alerted within a second of the start. `status` does not list it, since it has ended. The metrics count it under `rule="*"`, in a series that at first started at 1, so that `increase()` missed the first. `TestTheSeriesOfLostTimeStartsAtZero` shows its fix.

Two readers took `*` for a process. `verify --audit` panicked, and now counts the gap as a doubt of every pair. `explain` drew an empty lane and said that events had expired.
