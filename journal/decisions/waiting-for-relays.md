# What waits for a relay is packed, and never given up

**The problem.** A candidate may wait for its relay for `max_silence`, an hour by default. The sixth release kept 65,536 for each rule, and [lost the rest](../bugs/waiting-pairs-dropped.md).

| Option | Bytes for each, in a checkpoint | Outcome |
|---|---|---|
| The cap | 77 for a pair, 128 for a group | Loses saved violations |
| No cap | The same, and several times that in memory | An hour at 5,000 a second is gigabytes. Every review of questions visits them all. |
| Keep ranges of time, and search them again | None | Not built. A range also has the violations that were published in time, and nothing in the log says which those were. It would repeat them, or need a mark for each. |
| **Pack each one's place in its members' histories, as a difference from the one before** | Under 20, which a test demands. A pair's fields come to about 8. | Chosen |

A queue keeps its first 16 whole, and the rest in blocks of 128. A block remembers only the earliest event that any of its candidates lacks, and one question about that. When that comes they are unpacked, and tried afresh.
So reviews and checkpoints take time for each block, and a silent relay's home is asked one question for each.

**What it costs.** Memory still grows while a relay is away: about 150 MB for that hour. It ends with `max_silence`, or when the disk needs the history that they keep.

## One answer on any number of shards

`TestRelaysAndShardsChangeNoAnswer` draws three members and five relays that are late, dead, restarted, slow or fast. It judges seven kinds of rule on one shard, on three, and as a trace, and holds them to true time and to each other.
Its first 100 seeds found [differences](../bugs/proof-lost-on-several-shards.md) in six. Of 10,000 fresh ones, four then showed [one more](../bugs/count-stretch-proof-by-batches.md). It allows these, which follow from the 5 s that a verdict may wait:

- A proof whose relay comes later is not made.
- A stretch is measured without such a relay.

Its shards are judges in one process, and a copy of the leader's search carries their questions. So it did not see the one fault that lay in that search.
