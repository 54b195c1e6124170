# While the cluster's time ran slow, `all` rules doubted good clocks

**Found** while [the cluster's time](../decisions/cluster-time.md) was built.

**How it showed.** With frames 100 ms apart, nearly all of an `all` rule's time was `uncertain`, for as long as the slew lasted.

**Cause.** A group compared its clocks by their places against label time. In a slew, places from frames 60 ms apart differ by 5 ms.

**Fix.** Where all the members were measured in a slew, on one first reference, they are compared against that (`groupskew/slew.go`).

| Of 28,843 violations in 149 of the oracle's days | Reported in a slew |
|---|---|
| Before | 11,038 |
| Without frames that a later measurement counts for | 19,768. In a slew that is every held frame. |
| With each of those against its own date | 28,444 |

**Test.** `TestASlewHidesNoViolationOrSkewOfAGroup`, which held for 5,000 seeds. 86 of 600 failed before.

**Cost.** One more skyline is raised for each clock of an `all` rule.

**What remains.** A measured process beside an unmeasured one is `uncertain` under fast nodes. Right nodes, with the first an hour slow and the second an hour late, leave the same events.
An hour still takes 12 to undo, since published times may not fall.

**Second opinion.** Agreed, for a pair that exchanges no messages. Nodes that are set right look like right ones that are set wrong, so the slew tells nothing either. Timely messages both ways would part the two runs, and that was not tried.
