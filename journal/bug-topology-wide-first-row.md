# A topology with more than two columns could lose an edge in silence

An independent test of the clients found it, in two forms. In both, `check` exited 0 on a trace that broke the rule.

- `site1 tower2 5` above `hub3 mast4 7` was dropped as a header, since only rows of two cells were refused as ambiguous. Now any is, unless a further column has a word above numbers.
- The header `#,source,target` was a comment, so the row numbers became processes. A line whose first cell is `#`, and which has two headings, is now a header.

`TestAFirstRowWithMoreColumnsIsNotDroppedInSilenceEither` and `TestOtherColumnsCanShowAHeader` show them.

**Cost.** `node1,node2,kind` above `db1,db2,fiber` is now refused too, with the remedy.
