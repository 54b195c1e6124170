# A topology with more than two columns could lose an edge in silence

An independent test of the clients found it, in two forms. In both, `check` exited 0 on a trace that broke the rule.

- `site1 tower2 5` above `hub3 mast4 7` was dropped as a header, since only rows of two cells were refused as ambiguous. Now any is, unless a further column has a word above numbers.
- The header `#,source,target` was a comment, so the row numbers became processes. A line whose first cell is `#`, and which has two headings, is now a header.

`TestAFirstRowWithMoreColumnsIsNotDroppedInSilenceEither` and `TestOtherColumnsCanShowAHeader` show them.

A test of that fix found its mirror image: the comment `#,source,target` above the weighted edges `1,2,5` gave the edge from 2 to 5. Where both readings fit, the file is now refused (`TestAHeaderThatMayBeACommentAboveWeightedEdgesIsRefused`).

**Cost.** `node1,node2,kind` above `db1,db2,fiber` is now refused too, with the remedy. So is `#,source,target` above processes that are named by numbers.
