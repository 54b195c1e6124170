# Open: a report counts some of a count's violated time twice

A report adds each late violation's cited overlap to its rule's totals. That is right for other rules, whose late violations lie in uncertain time.
A count goes on without a silent member, so the time that it judges again may be violated already.

One of 40 members held its events back for most of a run of 450 rounds, each of 15 ms and a request, in which `at_least: 15` was nearly always violated.
`report` gave 14.7 s as violated, which is more than the run lasted. The verdicts were right.

| Option | Why not yet |
|---|---|
| Publish a late witness only where the others make none | Its intervals still reach into time in which they do. |
| Clip it to its predicate's uncertain spans | The index has those only as totals. It would have to read the log again as it follows it. |
| Give the late verdict the part of its time that is new | The search would have to hold each witness until that part ends. This looks best. |

`TestACountsLateWitnessAddsNoTimeThatWasViolatedAlready` shows it.
