# Open: members that crash together cost by their pairs

It was found by repeating the test of [restarts](bug-restarts-in-a-group.md), with the 6,599 members starting again without having closed.
Three nodes with one shard shared six cores of an overloaded host. Another rule reported 55 of its 124 violations in the next 20 s, the latest after 6 s, and nodes took up to 0.94 GB.
Seven minutes later, with the senders gone, each node still used a core, and 1.8 to 2.9 GB. Before the fix for restarts, the first 20 s were alike: 75 of 124, and 0.86 GB.

Such a member's state is unknown from its last saved event to its return. That gap is stored for each of its pairs, 21 million in all.
The rule's account pays for raising them, and at most two million exist at once. Even so the shard fell behind its log, while its judge used about a third of a core. Whether it does on an idle host is not measured.

| Option | Why it is not built yet |
|---|---|
| End the guest's stint in doubt, as for a [late close](bug-late-closes-in-a-group.md), with `gap` as the reason | It removes the cause. But the pairs do not end there, the new run first waits for word of the old, and readers would get a new kind of member's span. |
| Charge the account more for such pairs | It would spare the other rules, and leave the square. |

`TestMembersThatCrashTogetherCostByTheirNumber` shows it: 300 members store 134,910 verdicts.
