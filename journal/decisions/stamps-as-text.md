# One text form for stamps

## The problem

A correct lock, handed between a Go and a Node program over HTTP, gave 99 false alarms. Go read only its own binary stamps, so every handover towards it lacked its edge.

## Options

| Form | Why not |
|---|---|
| Base64 of the binary form | A receiver must read `L` and `C` to keep its HLC. Each language would need a varint decoder. |
| The JSON object | Its commas and quotes are split or escaped by proxies, and a name need not be ASCII. |
| Numbers first, and the name last, unescaped | A stamp that is cut short then names another process: `tower-12` becomes `tower-1`. |
| **The escaped name, then five numbers** | Chosen. JavaScript writes it with one `join` and reads it with one `split`. |

The parser takes only the characters that Go's, Python's and JavaScript's encoders leave alone. A plus is refused, since Java's form encoder writes it for a space and others mean a plus by it. Either guess could name a process that does not exist, and lose the edge without a word.
For the same reason empty text is an error, and not the zero stamp: it is what a missing header reads as.

The binary form has a hint that lets a receiver leave out the stamp's time. Text has none, so such a stamp is always saved whole.

## The test

A lock goes from Go to Node to Python and back, 1,000 times, with an epsilon of 500 ms and `refute: false`, so that only stamps can order the holders. Python's release reaches Go only through Node, as a relay.
The one verdict that is not clear is the planted double hold.

In an independent test, `l:ä 1` passed a lock to `l,%2` through `httpstamp` 2,877 times, on three shards, with no violation. Without the request's stamp, the same program gave 1,224 possible ones in 40 s. Eight malformed headers each got 400.
