# Where a false offset stops proving depends on the order of saving (open)

**Found by** checking the oracle's executions in blocks of two sizes, after [the cuts of arrivals](bug-first-batch-cut.md) were mended.
Only the world `boasts` still differed, in which messages contradict a false `offset`: 6 of 300 executions in their violations, and 81 in some verdict, such as its `basis`.

**What happens.** Contradictions are looked for as each frame is saved, so waiting for the end of the file does not help.

- The order of frames decides which are found. With seed 9, p2 is distrusted from its event 1 in one block, but only from 11 in smaller ones. Its offset then proves violations that are otherwise `possible`.
  The suspect is `FollowChains`, whose relays may not be saved yet. That was not traced.
- The length of frames matters too. With one event in each, 9 executions differ, not 81. `Clock.belied` covers all events that share a clock with the contradicted one, earlier ones included.

`TestContradictedOffsetsProveAlikeInAnyBlocks` shows it.

**Options, neither built.** The judge could find the earliest contradiction in any order, which would serve the cluster too. Or `check` could frame and order all events regardless of blocks, which means encoding most of them twice.
