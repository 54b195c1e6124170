# A short overlap at the end of a process was missed, if the nodes' time was off and one sender was far away

**Found by** varying the test of [its relative](all-rule-slow-path.md). With the nodes 50 ms slow and one sender 40 ms away, an overlap of 10 ms just before the other closed got no
verdict, under any kind of rule.

**Cause.** The two senders' labels lie a trip apart, and a predicate looked only four epsilons of labels past a process's end. A pattern's new member was paired only with those that had left within as much.

**Fix.** Those places now go by readings too (`detect/stagger.go`). Starting a coarse clock's labels at the middle of its range would only have moved the fault to lopsided paths.
An `all` rule over a pattern needs nothing: the members that remain satisfy it, and are reported.

**Tests.** `TestAnOverlapAtTheEndOfAProcessIsFoundThoughLabelsLieFarApart` and `TestAnOverlapOfAFirstMomentWithALastIsFoundThoughLabelsLieFarApart`, each under five kinds of rule.

**Cost and limits.** While the nodes' clocks are off, a new member reads the last event of each that left in up to the last second. Labels that lie further apart than that are not bridged there, nor over 5 s elsewhere.
The late judging of a process that returns after it was given up on still goes by labels at its edges.
