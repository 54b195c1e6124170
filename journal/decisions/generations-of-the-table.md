# Generations of the verdict log's table

A verdict names its predicate by the number of a slot, which holds the rule, the processes and their incarnations. That is why a verdict takes about 25 bytes.
The table was in memory and only expiry freed a slot, so [past pairs filled the nodes](../bugs/past-pairs-fill-memory.md). Any cure had to keep the bytes the same on every replica, read the stored verdicts of all releases, and cost nothing while the predicates are few.

Only the chosen option was built. The others' numbers are estimates.

| Option | Outcome |
|---|---|
| Each block of 64 KiB spells its own slots | At the model load a block has nearly as many predicates as verdicts, so it would triple the disk. |
| A full table stops growing, and later verdicts spell their slots | After one storm, every predicate that begins would pay that for a day. |
| Keep the numbering, and page the table out | Expiry reuses numbers by each slot's last use, so that list would stay in memory, and in each checkpoint. |
| Seal the table at a fixed size | A shard with more running predicates than that would spell a slot for every span. |
| **Seal it when much of it is idle** | Chosen. |

**How it works.** Every 2 s of the log's time, the shard sizes the slots that have had no verdict since the last look. If they take over 16 MB, about 50,000 pairs, and over half as much as the rest, the table goes to the verdicts' spool in pages of 4 KiB, and an empty one begins.
It so expires with its verdicts, and counts against `--disk`. Readers of older verdicts fetch the pages that they need, through a cache of up to 48 MB that empties when nobody reads.

A saved batch lies within one generation, and names it unless it is the first. A replica whose judge sealed elsewhere, or a later release that rehearses, takes the batch's generation, and reads a sealed table back if it must.
A rehearsal never seals by itself. A log of an earlier release is one first generation, of any size, and is sealed within 4 s of the handover if it is large.

**What it costs.**

- Nothing that shows until a table is sealed: the bytes are as before. A narrow read took 4.0 ns a verdict before and after, and appends and exports were alike within the noise of a busy machine.
- Each seal spells the running predicates once more, about 50 bytes each, and writes a page of totals early.
- Memory still follows the rate: up to 4 to 6 s of new pairs are held.
- A search for the last verdict of a rare predicate looked at one table. It now reads each sealed one on its way back, and may run out of time, which it says.
- The index forgets idle pairs within seconds and not a minute, and a late violation in forgotten time adds only to a report's most, not to its estimate. In the first version that held for every pair, so after a seal a late violation of any other pair had no time.
  Now the index keeps a Bloom filter of 1 MB of the pairs that it shed, for each of the last two minutes, and only those are affected. It also keeps up to 64 MB of the pairs that had doubt or late verdicts, which are those that may get more.
- The checkpoint and the batches have new fields, which only this release's judge writes.
