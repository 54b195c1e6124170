# A short overlap at the end of a process is missed, if the nodes' time is off and one sender is far away

This bug is open. It was found by varying the test of [its relative](bug-all-rule-slow-path.md). With the nodes 50 ms slow and one sender 40 ms away, an overlap of 10 ms just before the other closes gets no
verdict, under any kind of rule.

The two senders' labels lie a trip apart, and a predicate looks only four epsilons of labels past a process's end. That distance is also built into how members leave and return, and into large
groups, so all of those would have to go by readings together. Starting a coarse clock's labels at the middle of its range would only move the fault to lopsided paths.

`TestAnOverlapAtTheEndOfAProcessIsFoundThoughLabelsLieFarApart` shows it.
