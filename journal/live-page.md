# The live page

Figures here are from a shared 32-core AMD EPYC machine with other work running, in headless Chromium with no GPU.

## The node summarises

At full load there are about 35,000 verdicts a second, of several hundred bytes each. Streaming them to a browser was not tried.
The node follows them itself while a page is open, and the page polls a summary: a byte for each edge, two minutes of counts, and
25 rows of each kind. Polling needs no reconnection logic, carries a token in a header, and stops by itself in a hidden tab.

Three things showed up only on real clusters:

- At 20,000 towers, the page's status requests took 7% of a node's CPU samples, about 55 ms each, while holding up the detector.
  A view is now reused for 25 times as long as it took to make.
- With a heartbeat a second, 55,108 of 60,000 healthy predicates were drawn as waiting. The page now shows waits from 2 s.
- The summary starts from the oldest verdict, so that a small replayed trace appears whole. On a long history it ran out of time,
  and then listed the oldest verdicts as the newest. A history that cannot be read in one turn is now dropped.

## Layout

Topologies have no coordinates.

| Option | Outcome |
|---|---|
| Force-directed | Not built. It takes hundreds of passes to settle, and moves while it does. |
| Pivot MDS | Linear and repeatable: the page opened in 0.46 s at 20,000 towers. But the benchmark's grid wraps round, so it was drawn as a tube folded over itself, with most edges hidden. Kept for general graphs. |
| Unfolding a triangular grid | Exact and flat, with the wrapping edges cut at the rim: 0.43 s at 20,000 towers. Tried first, and abandoned if two towers land on one point. |

The charts are a few dozen lines of SVG, which was less than wiring in and embedding a plotting library.
