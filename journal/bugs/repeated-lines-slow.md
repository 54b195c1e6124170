# Repeated lines made `send` very slow

A tester noticed it. Each line that does not continue its process's run begins another, and a node saved one run of a process for each commit. Two requests with 1,200 events, each given twice, took 1,795 commits.

**Fix.** Before a run is offered, the next ones are joined to it, for as long as they only repeat its events or saved ones, and then go on. Any run that may be refused keeps its own turn, so the answers are as they were.
`TestRepeatedLinesTakeFewCommitsAndAreStillCompared` shows it.

To drop equal lines in `send` would cost every line a look-up, miss repeats beyond its memory, and help no other HTTP sender.

**Cost.** A request with repeats is framed twice. Each repeat of a saved event still reads history, and each of an expired one ends a join.
