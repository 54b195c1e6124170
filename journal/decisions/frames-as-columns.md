# Frames as columns

## The problem

A body was varints, event by event. Its decoder took 18% of a node's CPU at 3M events a second, and 6% on `tidewell`, though its fast loop had been [tuned by counting instructions](instructions.md).
Hubs and full stamps, and so all events from HTTP or a file, left that loop and cost four to six times as much.

**The roofline.** An event is 9 bytes in and about 50 out, which is a few nanoseconds of stores. A prototype with fixed widths, one integer for a state and no rare parts took 12 ns.

## Options

| Option | Result |
|---|---|
| Keep the format, and read counters and long stamps without branches ([patch](../../experiments/varint-frames)) | Nothing on `tidewell`: 27 to 29 ns against 27 to 30. On `peak` it was slower: 31 to 40 against 29 to 34. Each event's place waits for the one before, and a wait costs as much as the branch did. |
| One word of a fixed layout for each event | An earlier trial. It had room for 8 senders, 2 bytes of state and 67 ms between events, and was 9 to 26% larger. All else would have needed a second writer. |
| A column of whole bytes for each field | Not built. It works out at about 1.2 bytes an event more, and the disk has a target too. |
| **Widths in bits, chosen for each frame** | Chosen. It carries every event, and is smaller. |

Events, stamps, full stamps and values each have a section. Within the first, an event's numbers share a row: a frame has 4 to 10 events, and each further loop would cost more than it saves.
A row gives the size of its state, so checking one state does not wait for the last.

## The decoder alone

`BenchmarkUnpack`, in ns an event, three alternating runs on a busy machine. In quieter moments both were a third faster, and the best new figures were 8 for `peak80` and 15 for `tidewell80`.

| Fleet, and events a frame | Varints | Fixed widths | Bytes an event |
|---|---|---|---|
| `tidewell`, 4 | 41, 56, 64 | 32, 50, 57 | 9.6 to 9.4 |
| `tidewell`, 10 | 26, 39, 42 | 36, 33, 36 | 9.6 to 8.9 |
| `tidewell`, 80 | 22, 31, 31 | 23, 21, 23 | 9.6 to 8.7 |
| `peak`, 20 | 44, 44, 48 | 18, 18, 21 | 8.5 to 7.9 |
| `peak`, 80 | 40, 41, 42 | 14, 14, 16 | 8.5 to 7.8 |
| A string, 10 | 45, 45, 48 | 45, 43, 44 | 19.5 to 18.8 |
| Three fields, 10 | 38, 51, 56 | 48, 48, 57 | 21.5 to 20.8 |
| A fifth of stamps full, 10 | 110, 165, 178 | 63, 60, 63 | 15.7 to 13.6 |
| 60 senders, 80 | 185, 217, 227 | 38, 37, 37 | 22.5 to 17.5 |

Small frames gain little, and strings nothing. A frame costs about 80 ns before its first event.

## In a node

Three nodes of two cores, just before and after the change: one pair of runs of `tidewell`, and three of `peak`. No verdict was missed or wrong.

| | `tidewell` | `peak --towers 1500` |
|---|---|---|
| Decoding, of the nodes' CPU | 6.3 to 3.4% | 18.0 to 8.7, 18.3 to 7.5, and 17.4 to 6.2% |
| Of which in the ledger | 1.8 to 0.8% | 3.6 to 1.7% |
| Cores a node | 1.16 to 1.21 | 1.08 to 0.94, 1.00 to 0.89, and 0.99 to 1.04 |
| p99 in ms | 63 to 66 | 72 to 68, 69 to 67, and 68 to 52 |
| Bytes an interval on disk | 15.5 to 15.7 | 9.9 to 9.1 |
| Encoding, of the generator's CPU | 6.2 to 6.6% | 8.3 to 8.6% |

So it pays at the peak, and is lost in the noise on `tidewell`. The encoder now holds an event as 32 bytes until the frame is cut.
That first cost `Set` about 10 ns. With the size kept, and one store for a row, it took 132 to 146 ns in six alternating runs, against 120 to 152.

## The ledger

It still decodes its own node's frames, a third of all, into memory that stays in the cache. Two ways to drop that were weighed, and not built:

- **A format in which any bytes are good events.** Checking would be adding up lengths. But an HLC that falls, or a value that does not fit its shape, could then not be refused.
- **Decode only while the judge lags.** Acknowledgements would otherwise wait for the judge, and clock measurements wait for those.

Either saves 1 to 2%, and now the ledger and the judge cannot disagree, since they run one decoder. Most of the ledger's time was by then spent outside bodies, so it passes over other nodes' frames by their handles. That was not timed alone.

## Earlier releases

A key frame begins with two bytes that every earlier decoder refuses, and no earlier encoder wrote. The frames after it have its form. So no header of the wire, the log or history needed a flag.

The old fast loop is gone, and old bodies go through the general reader: 76 to 84 ns against 31 on `tidewell`, and 45 to 50 against 35 on `peak`. That is under a tenth of a core for a whole fleet of old SDKs.
A fuzzer gave a million inputs to that reader and the old decoder, which returned the same events and errors. The third release's own `bench`, with 49 towers, ran against new nodes with nothing missed or wrong.

## What failed

- **Not copying the body** for its padding gained nothing.
- **One load for four stamps** gained nothing. The guess was that loads waited for stores, but the loop was short of registers.
- **A struct literal** was built on the stack and copied in wider words than it was written in. Two such stalls were about 6% of a small frame.
- **Full stamps as varints,** at first. Fixed widths took their fleet from 53 to 82 ns down to 40 to 63.
- **A test of checkpoints' size failed,** at 71 KB of 64. Smaller frames had moved expiry away from the mark before it, and the checkpoint holds the open block of verdicts. Expiry now closes that block.
