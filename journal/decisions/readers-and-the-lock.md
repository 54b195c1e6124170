# Readers and the shard's lock

No entry is applied while a reader looks at the detector. [One such look read history](../bugs/pause-on-several-shards.md), and stalled its shard for a minute. So I went through all the others.

| Reader | What it did under the lock | Now |
|---|---|---|
| The importer's `Lag` | Searched every process's history, up to ten times a second | Reads no events |
| A home's `RelayStart`, `Preceding` and `FirstLater`; `explain`'s `Place` and `Ending`; an export's `Marks` | A search of one process: more chunks the older the time | Reads outside the lock |
| `Likenesses`, `Standings` and `Needs`, as a session starts; `BeganBefore`; `Check` | A chunk of each of up to thousands of processes, in one hold | The same, and decodes those of 32 in a hold |
| `Bequeath`, `ExpiredStart`, `Trace` | A chunk, or a walk of up to 4,096 events | Reads outside the lock |
| Reads of events, and the copying itself | Only found a chunk's place | As before |
| Reads of verdicts, the page and alerts | Nothing: the verdict log has its own lock, and reads the disk without it | As before |
| `status`, `Undecided`, `Lacks`, `LastVerdict`, metrics | Went over the predicates or processes, in memory. A waiting pair adds at most 1,024 lacks. | As before. None grows with a wait. |

These still read history under the lock:

- **Applying an entry.** A predicate that resumes reads its partners back, within its rule's account of work. Expiry searches each process once for each time that is needed.
  An entry of copies could hold 4 MB, which took up to 0.8 s on crowded cores. It now ends with the process that takes it past 256 KB.
- **`Judged`,** once, when a restore has undone a split.
- **A search that has not ended after 64 looks,** or whose chunk cannot be read.

## How

| Option | Outcome |
|---|---|
| Give readers their own decoder | Not built. A label depends on later marks and renewed memos, so it would be a second copy of the hardest code. |
| Have each reader fetch what it will need | Not built. A search does not know, and the next reader would forget to. |
| Put the look off at the first chunk that is missing, read that without the lock, and look again (chosen) | No look had to change, since a failed read already unwinds it. Decoding stays under the lock: a quarter of the cost with the files in memory, and next to none of it from a cold disk. |

`Track.LastBy` galloped back from the newest event, so each repeat would have tried other positions, and never ended on a live process. It now tries round ones.
A chunk that was read may have grown, or its process been renumbered, before the next look. It is used only if a fresh lookup gives the same places.

I measured no gain in delay from this: the pause and the cut hardly use these readers once `Lag` is mended, and their files were in memory. `TestReadersReadNoHistoryWhileTheyHoldTheLock` counts the reads.
