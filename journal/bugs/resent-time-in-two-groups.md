# No fault: a report's lines for one count can add up to more than its range

A tester found it, and 29ccf4dc has it too. Three members of a pattern violated a count of two. One was sealed, and the other two went on as a group of their own. It then resent its time. For a range of 12 s, the report had 7.7 s under the two and 10.1 s under all three.

**Cause.** A report has a line for each set of members, and counts each time once only within a line. Late verdicts name the group as it truly was, and the rule's own name it as it was then known. Each line is true by itself, and the product never adds them up.

**Decision.** A second reader found no answer wrong. Each group did violate the rule for the time on its line, and the lines of a pair rule do not add up either. [The manual](../../docs/history.md#reports) now says that lines overlap. Either way to make them add up would make a line false:

| Option | Why not |
|---|---|
| Leave out of a late verdict's line what another line of its rule has | A report on the returned member would lack time in which it did violate the rule. |
| Move that time from the smaller group's line | That line would lack time for which its own verdicts stand. Totals only grow, too, and the index keeps no link between a rule's groups. |

`TestEachGroupsLineHasAllTheTimeThatItViolated` has the story of the test that demanded a sum of 100 ms. It demands exactly 100 ms on each line.
