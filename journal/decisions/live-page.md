# The live page

Figures here are from a shared 32-core AMD EPYC machine with other work running, in headless Chromium with no GPU.

## The node summarises

At full load there are about 35,000 verdicts a second, of several hundred bytes each. Streaming them to a browser was not tried.
The node follows them itself while a page is open, and the page polls a summary: a byte for each edge and two minutes of counts. It first had
25 rows of each kind too; see below. Polling needs no reconnection logic, carries a token in a header, and stops by itself in a hidden tab.

Three things showed up only on real clusters:

- At 20,000 towers, the page's status requests took 7% of a node's CPU samples, about 55 ms each, while holding up the detector.
  A view is now reused for 25 times as long as it took to make.
- With a heartbeat a second, 55,108 of 60,000 healthy predicates were drawn as waiting. The page now shows waits from 2 s.
- The summary starts from the oldest verdict, so that a small replayed trace appears whole. On a long history it ran out of time,
  and then listed the oldest verdicts as the newest. A history that cannot be read in one turn is now dropped.

## Lists come from the log

The summary knew only what it had read since a page was opened, and forgot each line's verdict at a change of rules. So someone who came from an alert clicked a red line, and was told
that nothing had been seen. A filter by process could not be built on it either: at full load its 25 rows cover under a millisecond.

| Option | Outcome |
|---|---|
| Keep rows for each process | Not built. Memory follows the network, and it still starts empty. |
| Keep a cursor in each predicate | Not built. The detector does not know ordinals, and it would not serve the filter. |
| Search the verdict log backwards | Kept, and it replaced both the rows and the cursors. |

On a loaded machine, passing over about 520,000 verdicts took 30 to 36 ms, and the next poll, which stops at the last one's cursor, 1.4 ms. A search gets 0.3 s, which is
a few minutes of full load. A violation that has held for hours lies further back, so a click starts at its predicate's last verdict, which the log already tracks for expiry.

## When a violation ended

A verdict is published as its violation begins, and the evidence repeated its open intervals. Reading on to the closing event would cost an hour of heartbeats for an hour's violation.
Bisecting by time from outside the detector would take about 40 calls for each interval, and cannot see a seal, which is no event. The detector now gallops over positions, in one call.

## Old figures

A dead node refuses connections, but a frozen one gives no sign, and the page waited for its 10 s timeout. A shorter timeout would have broken slow answers that are on their way. The page now
goes by the age of its view, whatever its requests do: it turned grey 2.1 s after its node was frozen, and 0.3 s after the other two were.

The second case had to be mended in `status`, which took a cut-off replica's figures as current and a missing shard's as zero. That zero also made the rate of events leap after a restart.

## Behind nginx

The known fault was buffering, which one header turns off. Testing found three more. A quiet follower is dropped after 60 s; a blank line would break readers that parse each line, so it gets a space.
`skewmon send` made batches just over nginx's 1 MiB. And under a plain HTTP name the page stayed blank: Chromium then sends no `Sec-Fetch-Site`, but does send an `Origin` for module scripts, which
no longer matched the rewritten `Host`. On `localhost` it had always worked.

## Layout

Topologies have no coordinates.

| Option | Outcome |
|---|---|
| Force-directed | Not built. It takes hundreds of passes to settle, and moves while it does. |
| Pivot MDS | Linear and repeatable: the page opened in 0.46 s at 20,000 towers. But the benchmark's grid wraps round, so it was drawn as a tube folded over itself, with most edges hidden. Kept for general graphs. |
| Unfolding a triangular grid | Exact and flat, with the wrapping edges cut at the rim: 0.43 s at 20,000 towers. Tried first, and abandoned if two towers land on one point. |

The charts are a few dozen lines of SVG, which was less than wiring in and embedding a plotting library.

## A change of rules that timed out

A rule over 1,900 names takes a node on one core longer to install than a request waits, so `rules apply` failed after 5 s for a change that applied. A longer wait would only move the limit.
Ignoring a change to identical rules was the other option, but it would hide a stale `if_version`. The client now names the version that it replaces, which makes a repeat safe, and reads back what is in force.
