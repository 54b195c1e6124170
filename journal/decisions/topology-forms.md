# A topology has three plain forms

## The problem

The reader guessed which row was a header and which columns held an edge, from a vocabulary of 27 words and from whether names formed a series. Six bugs (`bug-topology-*.md`) were each mended
by one more guess, and three more then turned up. `4101 -- 4102` joined each cell to a process named `--`, and took its neighbour for a weight. `#name,source,target` above numeric names was a comment, so the
first two columns became the edge, and `check` exited 0 on a true violation. `c1,"c2,c3"` made a process of a list.

Seven of the nine have one of two causes: a third column with no header, or a row that was dropped because it looked like a header or a title.

## Options

| Option | Why not |
|---|---|
| Three more guesses | Each earlier one had a mirror image that the next tester found. `1 7 2` can be an edge and a weight in three ways, and no guess can tell. |
| Name the format in the rules file | Exact, but every plain list would need it. |
| Only `a b` lines | Spreadsheets and DIMACS graphs are what people have, and values on edges need a header. |
| **Two names a line; or a header from a fixed list in the first row; or DIMACS** | Chosen. |

No row is now dropped but a header with exact headings. What is left of the heuristics can only refuse a file. The reader went from 620 lines to 480.

**Cost.** Weighted lists with no header, titles, and headings such as `node1,node2` need a one-line change, which the message gives. A first edge with commas whose names never come again is refused too, since `von,nach` looks the same.
With spaces such a line stays an edge, because `a b` on each line is the documented form. An unfamiliar header there makes a pair that never reports: `check` exits 2 and a cluster says that it waits, and no real edge is lost.

## An independent test

Of 100 variants of three files, as editors and spreadsheets save them, none was misread. A node of a cluster from ddd3f41 restarts with a warning if its file is now refused. `skewmon up` stops with the remedy, also on an existing folder.

Two kinds of table were still read from the wrong columns, and are now refused:

| File | Was read as |
|---|---|
| A row shorter than its header, where blanks part the values: `link name source target km` above `l1 t1 t2 3`, an empty cell, or tabs that line columns up | `t2` and `3` |
| Joined tables whose headers differ in order | The second one's rows, by the first one's columns |

Two files fit a plain form as they stand, and only a guess could refuse them. `t1 t2 0,5` on every line is an edge list with commas. In `t1,Mast # 2` the end is a comment. Each gives a process that never reports, and is waited for.
Since a refusal loses nothing, both are now refused: a file with no header whose every line is words and a decimal comma, and, where blanks do not part the values, a comment that is only a number. `TestADecimalCommaOrANumberSignIsNotGuessedAt` shows it.
