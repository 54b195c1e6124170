# Fixed: "2.0" in a table separated by spaces was read as "2"

A tester of the fixes found it. With `2.0` beside `2.1`, `string(edge.v)` gave "2", so a violation on "2.0" was `clear`. Inline edges did the same. With commas the table was refused, as it should be.

**Cause.** Marshalled rules added ".0" to a whole number in a column of fractions, so [the first fix](edge-text-retyped.md) excused that suffix in the forms that they use.

**Fix.** Rules that mention `string` are marshalled with the suffix ".0e+00", which no version has, and only that is excused. Every release reads it as the same number.

| Considered | Why not |
|---|---|
| Marshal `5` as it was written | `explain` exports the rules of one edge. With no fraction beside it, 5 would become an integer. |
| Use the new suffix in all rules | Nodes compare marshalled bytes, so each such cluster would warn of a changed file after its upgrade. Now only those with `string` do. |

`TestAVersionThatEndsInZeroIsRefusedInAnyFormOfTopology` shows it.
