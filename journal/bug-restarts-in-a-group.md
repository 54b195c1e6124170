# Open: members that restart together stall their shard

It was found by repeating the test of [late closes](bug-late-closes-in-a-group.md), with the 6,599 members starting again at once under the same names.
On three nodes with one shard, another rule reported 1 of its 196 violations in the next 20 s, and each node took 2.6 to 3.0 GB. The runs were stopped there.
It was the same before and after that fix.

A guest stands for one stint, and stays until every partner is published past its end. That takes a round or two, or as long as any member is silent.
A process that returns before then has its old pairs raised, and gets a new predicate with each member. Both happen while its frame is applied, outside the rule's account.

| Option | Why it is not built yet |
|---|---|
| Keep the old stint's guest beside the new one | It removes the cause. But raising a pair, the group's block and the fence all find a guest by its process. |
| Admit the return only when the old guest has gone | One silent member would put that off for an hour. |
| Let the rule's account pay, as for a pending guest | It spares the other rules, and leaves the square. |

`TestMembersThatRestartTogetherCostByTheirNumber` shows it: 60 members store 1,770 verdicts.
