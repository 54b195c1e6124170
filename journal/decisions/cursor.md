# The cursor's length

A cursor holds an ordinal for each shard, and is on every verdict. After a day that is seven characters a shard. **Its length is not mended,** except for a reader that [follows the shards apart](reading-shards-apart.md). The work of writing it no longer follows the number of shards.

## Why it cannot be of fixed size

A reader is given each shard's verdicts as they come, and may stop after any of them. Its cursor must then tell apart all the places in which it can be, and shards' places vary
independently. So the cursor grows with the shards, unless one of these is given up:

| Way to a fixed size | What it gives up |
|---|---|
| Merge the shards by time | Every verdict waits for the slowest shard, and one without a quorum stops all. Listing the late shards as exceptions cures only the second. |
| A log of cuts, each a vector of ordinals, which readers follow | A report and a commit more for each verdict, and one shard on which all reading depends |
| Save each reader's vector under a short name | The same, and a write for each reader |
| A full cursor on only the last verdict of a write | A reader that stops inside a write gets repeats, which the contract forbids. |

Delay is the target that is missed at scale, so none was built.

## Shorter forms

`experiments/cursor` writes 64 kB of violations from shards that have each decided about 3,500 verdicts a second for a day.

| Shards | Form | Cursor | A verdict: plain, snappy and zstd, in bytes |
|---|---|---|---|
| 1 | As it is | 11 | 546, 131, 64 |
| 24 | As it is | 172 | 707, 143, 70 |
| 24 | Bits packed | 121 | 656, 144, 73 |
| 24 | Counted from a mark that each log makes once a second | 63 | 598, 138, 71 |
| 200 | As it is | 1,404 | 1,939, 247, 101 |
| 200 | Bits packed | 913 | 1,448, 203, 92 |
| 200 | Counted from a mark | 413 | 948, 161, 74 |

Both still grow with the shards. Neighbouring cursors differ in one ordinal, so compression, which skewmon's own commands ask for, already leaves about half a byte a shard.
Packing would add a second form for good, since released cursors must work. Marks also need a new index in the verdict log, a time that all shards share, and rules for splits and expiry. They are the
one to build if readers that cannot decompress must follow a hundred shards.

## What was changed

Each verdict's cursor was formatted anew: 0.9 µs with 24 shards and 6 µs with 200. Now a run of verdicts from one shard shares the text around that shard's ordinal, which takes 0.1 and 0.4 µs.
These are from one run on a busy machine, and only compare.
