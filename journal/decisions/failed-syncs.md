# Trusting the page cache, and empty disks

## A crash after a failed sync

When a sync fails, Linux marks the pages clean and keeps them. The log's retry allowed for that by truncating and writing again. But if the process died first, the next one read the records from the cache,
synced with success, and acknowledged bytes that were on no disk. Our disk in memory had been kinder than Linux, so no test could see it. Once it abandoned the writes of a failed sync, a power cut after such
a restart changed the log at 11 of the script's syncs.

| Option | Verdict |
|---|---|
| Drop the file's cached pages at start, and read the disk | `posix_fadvise` is only advice, and the disk in memory could not check it. |
| Read with `O_DIRECT` | Not on every filesystem. |
| Record the failure in a file | That needs a sync which works. |
| Write the doubtful bytes again, then sync | Chosen. Each record already says how much was synced before it, so that is one batch and one 4 KiB slot. A torn rewrite leaves the same bytes. |

A checkpoint had the same hole for one error. "No space" from a sync was taken for a full disk and simply tried again. Any failed sync now sends the machine back to its last checkpoint. `TestACheckpointWhoseSyncFailedIsWrittenAgain` shows it.

## Two lost disks

`--trust-disk` applied only to the roster found on disk, so that a replica which moves in later is never trusted. A wiped node has no roster, and needed a second start. It now applies to the first roster of
a run, wherever that came from.

That alone would have been dangerous. If the survivor took over a second to open its log, the two empty replicas would elect each other, and the survivor would discard the only copy. The simulation showed
the election at once. Replicas that are all empty now wait for a silent member, with the flag or without.

# A refused change inside a `clear` span

This was seen twice in 90,004 samples, under five times the usual load, by a checker that we do not have. We found no fault in the product.

- The SDK marks the gap under the lock that every event takes, so no heartbeat can slip between a refusal and its gap. `TestNoEventVouchesForAStateAfterItsEndWasRefused` races changes, heartbeats and relays
  through 50 overloads, and passed 30 runs. With the mark removed it fails at once.
- The towers time a refused change, and read its seq, *after* the call. If one is descheduled just then, the SDK finds room and reports that very change, and the change seems to lie in the `clear` span that follows.
  `verify` would have blamed the SDK for it, and now uses the seq from before. A hot loop did not hit this in 1,396 overloads, so it is known only from reading.
- Spans are in corrected readings, which are off by up to the width of the clock bounds. The first refused change comes microseconds after the last event, and overload widens bounds to milliseconds.
  A checker that compares it with true time and allows no slack will find it inside the span before. An `all` rule is also rightly `clear` over one member's gap while another is false.
