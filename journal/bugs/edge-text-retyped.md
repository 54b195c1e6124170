# Text on an edge was retyped, and never matched

A tester found it at 29ccf4dc. A column held `"1.10"`, and the rule said `string(edge.bad)`, as the docs advise. The cell became the double 1.1.

**Fix.** A value is refused if `string()` would not give back what was written. To read such a column as text was the other way, but saved rules would then change their meaning,
and a spreadsheet drops the quotes anyway. Saved rules are not checked again.

`06` against a state's 6, and `yes` against `true`, stay unequal: the docs say that both are text, and a state may well hold that text.

`TestTextThatWouldNotComeBackAsItIsWrittenIsRefused` shows it.

**A fault of the fix,** found by its tester: a column of `2.4` and `5` passed `rules check`, and `rules apply` then refused the `5.0` that marshalling had made of it.
To excuse that suffix [let versions through](edge-version-retyped.md), so marshalling now has its own. `TestNumbersThatPassAsTextStillPassOnceMarshalled` shows it.
