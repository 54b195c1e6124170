# Members that restarted together stalled their shard

It was found by repeating the test of [late closes](late-closes-in-a-group.md), with the 6,599 members starting again at once under the same names.
On three nodes with one shard, another rule reported 1 of its 196 violations in the next 20 s, and each node took 2.6 to 3.0 GB.

A guest stood for one stint, and stayed until every partner was published past its end. That takes a round or two, or as long as any member is silent.
A process that returned before then had its old pairs raised, and got a new predicate with each member. Both happened while its frame was applied, outside the rule's account.

| Option | Outcome |
|---|---|
| One guest remembers its earlier stints | Chosen. A pair is still quiet or raised as a whole, and a name is in a block once. A predicate could already sweep through an absence, so a raised pair just starts in the oldest stints that it has not finished. |
| Keep the old stint's guest beside the new one | Raising a pair, the group's block and the fence all find a guest by its process. Two processes would have four pairs to keep in order. |
| Admit the return only when the old guest has gone | One silent member would put that off for an hour. |
| Let the rule's account pay, as for a pending guest | It spares the other rules, and leaves the square. |

The square had more sources than that one.

| Source | Fix |
|---|---|
| A member that joined was paired with all who had left and returned since its first event. | Not if their guests still have that stint. Stints are kept for 10 minutes. |
| A guest that began with a return counted as irregular, and was paired with all who joined at about that time. | It no longer does. The list of departures already finds those that need it. |
| If all left, their guests went at the next round, and a return within four epsilon was paired with all: 134,235 predicates for three restarts of 300. | A guest stays for 5 s. |
| After a longer stop, the first 16 to return stayed loose: 13,992 predicates. | They begin again as quiet guests, like the first 16 to join. |
| A first version gave up if a change of the rule was yet to take effect. | Each version's guest goes on. |

## Checks

`TestMembersThatRestartGetTheVerdictsOfPlainPairs` compares with a judge that raises every pair, on logs with waves of restarts, late closes, held frames, `for`, changes of rules and restores. 600 seeds pass. It found four faults on the way:

- A pair got a predicate in the newer version of a rule while its time in the older was unpublished.
- A pair that had ended in the older version was taken as raised in the newer, and lost its quiet time there.
- After two late closes, each return gave a moment of doubt, in the wrong order. A stint now gives none once its own member is back.
- The same, if the earlier return is saved only after the later is published. Those few pairs are raised.

With late closes it compares only violations, and checks order, holes and clear time against the log. The plain pairs differ among themselves there, by when they run.
One such difference stays. If a pair sweeps through a late close, and the next run's first state is followed at once by another doubt, a violation at that instant is `uncertain` instead.

Three nodes and the load shared six cores of an overloaded host. 6,599 SDK members closed and returned, one stayed, and 14 pairs came back in one state. Each row is one run.
After the fix, every run found just those 14, and the pairs of the one that stayed were in order, without holes, and current.

| Run | Another rule's violations | The latest of them | A node's peak memory |
|---|---|---|---|
| Before, one shard, stopped after 12 s | 2 of 72 | | 1.3 GB |
| One shard | All | 0.8 s | 0.35 GB |
| Three shards | All | 0.7 s | 0.52 GB |
| The same, with last frames 25 ms late | All | 0.9 s | 0.57 GB |
| The same, and a node killed 60 ms in | All | 0.15 s | 0.57 GB |
| Three shards, rolling over 3 s | All | 0.08 s | 0.48 GB |
| Three shards, all away for 7 s | All | 0.16 s | 0.45 GB |

## What is left

A member that [crashes](crashes-in-a-group.md) leaves a gap, which is stored for each pair, at the cost of the rule's account. So is the silence of one that was given up on, and its return makes its pairs at once.
So does a 33rd restart while one partner stays silent.

## Members that come one after another

Once guests that had left counted towards a group's size, 50,010 members that came one by one in one state took 49 s instead of 12.
My first guess was closed intervals that wait among the open ones. They did meet all later ones, but to mend that changed little.
The cause was that a guest whose backlog was left to the merge read its first event at once, to count as present. That left an interval with no end, which met every other such interval.
It now only notes the label. 10,000 members in the judge went from 89 s to 0.3 s, and the test on a node takes 6.5 s.
