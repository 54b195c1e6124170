# "2.0" in a table separated by spaces is read as "2"

Open. Found by a tester of the fixes. With `2.0` beside `2.1`, `string(edge.v)` gave "2", so a violation on "2.0" was `clear`. With commas the table is refused, as it should be.

**Cause.** Marshalled rules add ".0" to whole numbers, so `Cell.written` excuses that suffix in such tables, and by the code in inline edges too. See [the first fix](bug-edge-text-retyped.md).

**Left to try.** Marshal each cell as it was written, and drop the excuse.

`TestAVersionThatEndsInZeroIsRefusedInATableSeparatedBySpaces` shows it.
