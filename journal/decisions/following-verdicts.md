# Following verdicts over HTTP

Figures here are from a shared 32-core AMD EPYC machine with other work running, so they are indicative.

## A reader is a position, not a queue

Forty readers must not cost forty buffers, and one that stops must cost nothing. Every replica keeps the same verdict log, so
a reader is a position in it and a goroutine that blocks in `Write`. Pushing verdicts into a queue for each reader was not built:
it needs a rule for a full queue, and the only honest rule, to disconnect and resume by cursor, needs the log reader anyway.

Under `tidewell`, with 13 or 14 followers on each node, following took 6% to 9% of a node's CPU samples. Encoding all the verdicts
for the one wide reader took 2%, and writing took 3%.

## When to write

A write for every applied entry and reader would be thousands of system calls a second, most with one verdict. So a reader
that has caught up rests for 150 µs times the number of readers, and at least 1 ms.

At first every reader rested. Timing one tower's verdicts at a wide and at a narrow reader of the same node, at 300 towers:

| | Wide reader's median minus the narrow one's, on three nodes |
|---|---|
| Every reader rests | 0.47, 0.88 and 0.26 ms |
| No rest after a write of 8 KiB or more | 0.23, 0.10 and 0.25 ms |

A wrong guess: the benchmark once showed narrow readers at a p99 of 179 ms beside 41 ms for the wide one, and the rest was
suspected. The same comparison cleared it. On any one node the two agree within 3 ms at p99. The narrow readers are spread over all nodes, and in one
such comparison one node was twice as slow as the others for both kinds of reader.

## Noticing a frozen node

A frozen process keeps its sockets open, and its kernel answers TCP keep-alives.

| Option | Outcome |
|---|---|
| Blank lines to every reader | Not built. They break readers that parse each line as JSON. |
| Poll `/readyz` beside the stream | Not built. It says nothing about the stream itself, and needs a second connection. |
| Lines with only a cursor, for readers that ask | Chosen. They also move a narrow reader's cursor, which could otherwise expire while it is connected. |

The client asks for one every 30 ms and leaves after 120 ms of silence, doubling that while no node meets it. With a node
that led nothing frozen five times, the longest silence was 122 to 129 ms. After a kill the client had left within 20 ms.
The first version of that benchmark reported 650 to 700 ms for a kill; it was counting the node's restart.

A reader that fails over during an election is served at once from its cursor, though the node is not ready. Otherwise it
would be turned away by both healthy nodes and come round to the frozen one.

## Reading what was just written

A read waits for a Raft barrier and then for the detector, so that `send` followed by `watch --no-follow` shows the answer. With
nodes built for the race detector, a 160,000-event upload left a backlog of over 5 s, and the read failed with 503 though the cluster
was healthy. The wait for the detector now ends after 3 s, with what is decided by then.

## Refusing a request

A body is parsed whole before any of it is saved, so a bad line has no effect. Refusing early has a trap: clients such as Python's
`urllib` send everything before they read, and a server that closes first gives them a broken pipe in place of the reason. The node
now answers at once and then discards the body for up to 5 s.
