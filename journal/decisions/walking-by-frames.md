# Walking by frames, and finding direct stamps

## The problem

With `bench --network`, walks took 19% of a node's CPU, and the search for a direct stamp 4%. Replays of the frames showed what the walks are like.

| Load | Walks for 100 events | Events a walk | Stretches a walk | Lack a relay, and are repeated |
|---|---|---|---|---|
| `network` | 4 | 8 | 3.6 | 20% |
| Recorded with `--network` | 4 | 8 | 3.3 | 11%, or 23% since nodes take turns |
| `hubs`, with bounds 4 ms wide | 16 | 294 | 24 | 29% |

A walk compared clocks for each event, and looked up a sender for each stamp. On `network`, two in three of those that found a chain found a direct message.
The quick search could not see one whose two ends lay across the edge of a chunk.

## What was done

| Change | Gain by itself |
|---|---|
| A frame's bounds come to one reading, below which its events precede the target. Stamps are then taken for up to 32 events at once, and only each sender's newest is looked up. | With hubs, walks went from 6.8 s of a profile to 2.7. **None on `network`:** its stretches have two events, and setting one up costs what is saved. |
| The last 32 stamps are searched 16 at a time, with SSE2. Other processors use a loop. | 2,900 to 2,000 instructions a frame on `network` |
| A direct message is found across the edge of either chunk | Not measured alone. It costs about 500 instructions a frame, and spares a sleeping pair a turn. |
| The search for early chains has its own table, and hashes each name once | On `skewed`, 12% of the judge's instructions |

The first three together, in ns an event for all but adding frames, in alternating runs on a busy machine:

| Load | Before | After | Instructions of the whole judge |
|---|---|---|---|
| `hubs`, with bounds 4 ms wide | 2,514, 3,457, 2,756 | 1,519, 1,714, 2,109 | 49% fewer |
| `network` | 257, 439, 474 | 261, 404, 477 | 1% fewer |

A checksum of the violations, with their intervals, certainty and likelihood, stayed the same on each load and on two recordings of real nodes.

## What was not kept

- **A row for each event with the newest stamp from each sender** was counted, and not built. It would cost about 40 instructions for every event, and 22 for each use. The vector search costs under 100 an event
  on `network`, and next to nothing where bounds are narrow. Rows also need a limit on senders. [An earlier table of that kind](slabs.md) gained nothing. They might still win on wide bounds, by one cache miss a use.
- **Looking only at the oldest of 32 events,** where readings rise on one clock. It gained nothing measurable with hubs.
- **Fetching a stretch's stamps ahead,** by a guess at where they lie. Walks took 0.46 s of a replay with it, and 0.41 without.

## What is left

In a replay of `--network`, walks are 12% of the judge, and direct stamps as much. Both mostly wait for the first read of a cache line.
A quarter of walks meet a relay whose node has yet to take its turn. Only judging such a match later would spare them.
