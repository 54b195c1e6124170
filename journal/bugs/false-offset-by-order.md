# Where a false offset stopped proving depended on the order of saving (fixed)

**Found by** checking the oracle's executions in blocks of two sizes, after [the cuts of arrivals](first-batch-cut.md) were mended.
Only the world `boasts` still differed, in which messages contradict a false `offset`. Contradictions are looked for as each frame is saved, so waiting for the end of the file did not help.

**Options.** `check` could frame and order all events regardless of blocks. That encodes most of them twice, and only hides the misses, so it was not built. Instead the judge finds the earliest contradiction in any order.

Each cause was traced by printing the contradictions found in one block and in blocks of about 2,500 bytes. The counts are of executions that still differed after that fix and those above it.

| Cause | Fix | In pairs' violations | In any verdict |
|---|---|---|---|
| | None | 7 of 300 | 114 |
| `noteChain` dropped a chain that was older than one it knew, unchecked | Check it first | 1 of 300 | 109 |
| `Clock.belied` covered earlier events of the same frame | Split the clock | 0 of 300 | 2 |
| A chain names its origin's newest event, which depends on the relays saved so far | Go back to the first that is contradicted | 3 of 3,000 | 21 |
| An `all` rule distrusted from one event later if it had already summed that event up | The same start either way | | The 4 that were rerun agreed |
| Stamps with no time were sampled, and searched only by luck | In a file, check all | 3 of 6,000 | 5 |
| A chain whose readings are in order was found only while an answer to another was sought | In a file, search each receipt that has an offset, back by epsilon | 0 of 6,000 | 0 |

Small executions hid one more. Searches within epsilon are rationed by the log's time, which never passes in a file. After 12,000 sound chains, 500 that contradicted an offset went unseen, for 500 false proofs.
A file's processes that report offsets are no longer rationed. That costs up to 256 steps for each of their receipts, and was not timed then.
It made `check` over twenty times as slow, so a [screen](../decisions/check-speed.md) now picks the receipts that need it.

**A wrong turn.** Counting stamps with no time in `hlcAhead` first raised the 3 of 3,000 to 74, since frames with no timed stamp skip that test. The last fix made it needless.

**What is left.** A cluster keeps its rations, and cannot distrust an offset before the contradiction is saved. A search still ends after 256 steps, and a receiver awaits 64 relays at most.
Past those bounds, and for the chains that end at a measured SDK process, order may still matter. No such case was seen.
