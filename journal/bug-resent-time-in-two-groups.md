# Open: a report's lines for one count can add up to more than its range

A tester found it, and 29ccf4dc has it too. Three members of a pattern violated a count of two. One was sealed, and the other two went on as a group of their own. It then resent its time. For a range of 12 s, the report had 7.7 s under the two and 10.1 s under all three.

**Cause.** A report has a line for each set of members, and counts each time once only within a line. Late verdicts name the group as it truly was, and the rule's own name it as it was then known. Each line is true by itself, and the product never adds them up.

**Nothing was tried,** for lack of time. Two fixes were considered:

| Option | Why not yet |
|---|---|
| Leave out of a late verdict's line what another line of its rule has | A report on the returned member would lack time in which it did violate the rule. |
| Move that time from the smaller group's line | Totals only grow, and the index keeps no link between a rule's groups. This is the one left to try. |

`TestAResentMembersTimeCountsUnderOneGroup` is expected to fail.
