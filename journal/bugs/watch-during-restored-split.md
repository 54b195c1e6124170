# A watch that began while a restore across a split came up ended with 409

An independent test of the operator's tools found it, with `--after now`, and with no cursor once the child had expired verdicts.

**Cause.** Such a reader skips what the parent decided before the split, so it is put at the child's gate. The restored parent then moves that gate back, but the reader stayed past the parent's end.

**Tried and undone:** giving no place while the parent's replicas lack the split. They may not answer at all yet, and to wait for that would keep readers from a child whose parent is away.

**Fix.** A place that was put at a gate, and so has no era, moves with it, in a running read and in a cursor. Until it has moved, the read gets 503.
`TestAFollowerFromNowIsNotPlacedInWhatARestoredParentHasLost` shows it.
A test of the fix found the same of the child's own place, if the child is in no archive (`TestAFollowerFromNowIsNotPlacedPastAChildThatIsSplitOffAgain`). That reader gets the child's verdicts from its new start.
