# send --seal refused a file that ends in a repeated line

Two independent tests sent a trace whose last line for a process repeated an earlier one. Only that copy was marked as last, so it conflicted with the first, and the streams stayed open.

The final event is now the one with the highest incarnation and `seq`, wherever it stands, and every copy of it is marked. `TestEveryCopyOfAFinalEventIsSealedAndNoOther` shows it.
