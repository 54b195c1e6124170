# One definition of a legitimate state

## The problem

A tester got wrong winners from the lab in five ways, and its `true` columns shared most of the mistakes, as they came from the same code.
That code knew only when faults end, had a different test of a lull for each view, and a laxer one for the end of a run. [The manual](../../docs/lab.md#what-is-measured) has the definition that replaced it.

## When does a fault cut a lull short?

| Option | Outcome |
|---|---|
| At its end, as before | A partition turned 1.31 ms into "at least 77.9", and a delay of `0s` made 46 of 60 restless runs converge. |
| At its start | Rejected on paper. A delay of `0s` that starts in a lull still passes it. |
| At its start, unless its size is 0 | A list of special cases. A partition of all towers does nothing to a lock-free run either. |
| If the lull would have held without it | It needs a second run for each fault, which the live engine cannot give. |
| **When it first changes a state, stops a process or hits a message** | Chosen. For pauses and network faults it was [not enough](../bugs/lab-idle-strike.md), and `sim` now makes that second run where it matters. |

One limit remains. Take two runs that are the same until a crash or a change of state strikes in a lull. One would have stayed calm, and the other would not, but the fault hides which.
Either a later fault undoes a true convergence, or it passes a lull that would have ended. The lab did the second, until [a replay without any later fault](../bugs/lab-later-fault-moves-replay.md) settled it for convergence on `sim`.

## Time that the monitor cannot judge

It used to count as not yet recovered. So a clock step, which no tower feels, moved all of 120 convergences past it, and clocks beyond epsilon gave "at least 300 ms" for a true 1.4.
Calling it calm would make a blind monitor see convergence at once. Letting the step strike would pass the lulls of restless runs.
The figure now takes that time from the true states, as it does the program's goal. The range does not, so a blind monitor names no winner.

## Which came first?

The clocks can show a conflict before the fault that caused it. The views used to guess, from the margin and from which towers the fault touched. Now the true clock says whether a fault struck in a lull.

The first version passed any lull of a view that overlapped such a true lull. Clock error can split a true lull in two, and a later fault then passed the first part, where with no fault the second had counted.
So a view's lull also had to reach the strike. Now the views only date the lulls that the true states pass, and the first part counts with or without a fault.

## Winners

A paired interval of one mode's `min` less the other's `max` was rejected on paper, as it charges chance and the worst clock error together. Instead the mean ranges must be apart, and the interval must hold by the true clock too.
Every winner in [the findings](../measurements/lab-findings.md) stood when they were run again. Three of Tidewell's times for lock-free convergence moved, the most from 4.69 ms to 4.49.

## The check

`TestFiguresAndWinnersAgreeWithTheTrueTrace` works out every figure again from the true states, moment by moment, on random scenarios with every kind of fault and clock. It takes on trust which read was misled and which message was hit.
It passed 1,500 scenarios of 12 runs, after [two misses](../bugs/lab-unbounded-clocks.md) were mended, and plays 300 in the suite.
