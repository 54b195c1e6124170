# Fixed: a report counted some of a count's violated time twice

A report added each late violation's cited overlap to its rule's totals. That is right for a pair, since two violations of the same two processes never held at one moment.
A count goes on without a silent member, so the time that it judges again may be violated already. Its late witnesses also overlap each other.

One of 40 members held its events back for most of a run of 450 rounds, each of 15 ms and a request, in which `at_least: 15` was nearly always violated.
`report` gave 14.7 s as violated, which is more than the run lasted. The verdicts were right.

| Option | Outcome |
|---|---|
| Publish a late witness only where the others make none | Its intervals still reach into time in which they do. |
| Clip it to its predicate's uncertain spans | A member that no `size` expected has witnesses in clear time. And late ones would still overlap each other. |
| Give the late verdict the part of its time that is new | This looked best at first. But it mends only that search, and a relay, a handover and two versions of a rule also make late witnesses. |
| Let the index remember what each group has counted | Chosen. It does not matter why a verdict is late, and no verdict changes. |

A late witness is cut into the parts that are new. Each is listed as a long stretch is, since a report that reads the verdicts around its ends cannot work them out again.

The memory is bounded: 4,096 periods for a predicate, and 1 MiB for all idle ones. In time that is forgotten, or that the rule's own verdicts have yet to reach,
a late witness adds only to the most. The estimate is then too low, and both bounds still hold.

The index read no intervals beside an estimate, so a count over two members looked like a pair. It now gets those of a verdict that cites one process of two.

`TestOverlappingWitnessesCountAsTheirUnionInAnyPeriod` compares reports of random periods with the union of the witnesses.
