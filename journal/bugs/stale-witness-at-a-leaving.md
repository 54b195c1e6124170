# An outage that was over was reported when a healthy member closed

An independent test of the core found it. Two members were down while a third served. One recovered, and the third closed three epsilons later. That published a `possible` outage of the two.

Where only some members had bounds, or they were wide, a leaving was ordered against other events only if their labels were four epsilons apart. A joining just before a leaving had the same fault.

Readings that are over epsilon apart now order them too, as they do intervals. `TestEpsilonOrdersALeavingIfOnlySomeMembersHaveBounds` shows both cases.

An independent test of that fix found that it cleared a true outage when two members closed close together, the first on a clock that was known to be fast. The first one's reading was checked against the second one's label.
The search now keeps the label and the reading of both, which adds two numbers to checkpoint 20. `TestALeaversReadingIsCheckedAgainstItsOwnLabel` shows it.
