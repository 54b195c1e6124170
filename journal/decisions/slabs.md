# Judging in slabs

## The problem

Between machines, clock bounds are 4 to 5 ms wide. An opening then matches every interval of its class in that time, and the detector cost three times what it does on loopback.
Three nodes of four cores fell seconds behind the model load. The aim was 12M events a second on a core, and 6M with wide bounds, which a prototype over plain columns had reached.

**That aim was missed by a factor of three or more.** This entry has the first attempt, and [counting instructions](instructions.md) the second.

## What was tried

`GOMAXPROCS=1 go test ./internal/judge/detect -run - -bench Towers`, in ns an interval with decoding, three runs each on an otherwise idle machine.
The same code gave 354, 410 and 332 for `tidewell` on another host, so differences under a quarter mean little.

| | `tidewell` | `network`: 4 ms bounds | `silent`: no messages | `hubs` | `outage` |
|---|---|---|---|---|---|
| The first release | 526, 407, 445 | 1305, 1215, 1226 | 1241, 1303, 1560 | 826, 803, 919 | 839, 840, 758 |
| Join a slab once, across chunks | 429, 343, 391 | | | | 821, 686, 745 |
| **And the four changes below** (kept) | 376, 403, 454 | 641, 852, 809; 765, 636, 710 | 956, 856, 866; 819, 710, 746 | 888, 921, 1009 | |
| Sets of bits for the join, and a table of what each event had heard | | 735, 797, 797 | | | |

The first release joined again after every match. With wide bounds there is a match every few events, so nearly all of the join was thrown away. Now the join lists the
openings that may match, and the pair goes from one to the next. The four changes were:

- The newest stamp from the partner is found without a branch. A direct message settles over nine in ten candidates.
- A test by clocks is remembered between the three places that ask for it.
- No walk begins from an event that has received nothing since the other's HLC.
- In a storm, matches that can only be unlikely go into the fold without being judged singly.

`peak`, with few matches, did not move: 152, 156 and 189 before, and 160, 202 and 166 after. `hubs` got worse, since each slab copied the hub's keys from its earlier chunk.
Copying only the part in reach gave 741, 785 and 734.

On a simulated network, with 3 × 2 cores for 12 s, the p99 went from 274, 79 and 79 ms to 59, 52 and 74.

## Wrong guesses

- **That the join's branches were the cost.** [Sets of bits](../../experiments/bit-join) have almost none, and gained nothing. The profile only moved to the next line that read a stamp.
- **That a slab should always be joined whole.** In a storm that is [wasted](../measurements/real-network.md#two-regressions-under-load).
- **That the order of the two walks for a proof matters.** Beginning with the one that leaves messages less time saved 2% of their steps. The test by HLCs already spares nearly all long ones.
- **That the detector was the only limit between machines.** [The verdicts also filled the link](../measurements/real-network.md).

## What the limit seemed to be

For each event on `network` there are 0.83 candidates, 0.064 that are judged, and 0.2 walks, most of which end at once. That is little work, but nearly every read misses the cache.
A decoded event takes about 150 bytes with its stamps, and each tower's flush touches about 3.5 KB of bookkeeping. Between two flushes of one tower, 599 others pass through.
Fetching several at once helped, and is now a quarter of the join.

The prototype kept a label and a class for each event, and nothing else. To get near it, frames must be columns on the wire and on disk, with stamps decoded only for the events that
a walk reaches. That changes the SDK, the log's format and all of `track`, and was not built.

Counts later showed that misses are [the smaller part](instructions.md).
