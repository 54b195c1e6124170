# Certainty depended on where an unmeasured sender's first batch was cut (fixed)

**Found by** an independent test of [slow clocks](../decisions/slow-clock-proves-nothing.md), which asked why the oracle's test of batching had been narrowed.

**What happens.** A sender's least delay, L, is taken from each frame's last reading. Events with the same `arrived` are usually one frame. They were several if a request had over 1,024 of one process,
if they straddled one of `check`'s blocks of 16 MiB, or if an export was sent again in other pieces. A state in an earlier piece then has a greater L, unless an earlier arrival was as prompt. So it is nearly always an incarnation's first batch.

- A proof is lost, which is safe.
- If that piece is over 1 s old for every process, it passes for a history. It is then proven by epsilon alone, as it would be if the pieces had arrived apart.
  So a clock that is 200 ms slow gave a false `proven`. That had been argued but not tested, and it is the worse half.

`TestCertaintyDoesNotDependOnHowAnArrivalIsCut` shows both.

## Options

| Option | Why not |
|---|---|
| Count only the events up to the opening one | It depends on no batching. But every first batch then loses its proofs, and one that is over 1 s long passes for a history though it ends at the present. That trades a rare difference for a common false proof. |
| Wait for the rest of the arrival | Nothing says that there is a rest, so a silent sender would hold up a report that is due. |
| Save the arrival's last reading with each frame | Chosen, at first for full frames only. |
| Save only that the arrival reached the present | One bit ends the false proof. But good clocks would lose the proofs of all but their last frame. Not built. |
| Export that reading with every event | It mends every cut of an export, for a new public field on plain events. Chosen later. |

## Within a request

The framer knows when it cuts an arrival only because a frame is full. Each such frame now has the greatest reading that followed it (`Measurement.Sequel`), and L counts that. No other frame pays a byte.
Only later readings count, since one from before a step back must not vouch for the clock after it. The field was not exported, on the wrong guess that framing an export gives it again.
Without it, 4 of the 6 cut cases of `TestCertaintyDoesNotDependOnHowManyFramesAnArrivalFills` had the wrong certainty, two of them a false proof. `TestALongFirstRequestIsNoHistory` has real nodes.

That test first failed with the fix, since the command line's uploader begins with a small request. Separate requests are separate arrivals: when the first is judged, nothing says that another will follow.

## Across requests

No rule of the judge can mend this alone. A piece that is an hour old may be a history, which must keep its proofs, or the start of a batch that ends now. So the events must say which.

- **`sequel` is a field of events.** An export gives it to each unmeasured event that a greater reading followed in its arrival, for 42 bytes. It can then be cut at any line.
- **`send` reads a file ahead,** and adds it to each process's last line of a request. The whole file existed before the first request, so the claim is true. Keeping arrivals whole instead would break the limit on a request's size.
- **The judge has one rule for a part and the whole:** L counts the greatest reading from a stretch to the end of its arrival. If that leaps past the arrival, it vouches for nothing, but the sender counts as live.
  Ignoring it, as before, let the part pass for a history, which was one more false proof.
- **`Framer.Cut` no longer ends an arrival.** Nodes cut at a jump of `steady` even when they cannot measure it, and `check` after `left` and `contested`.

The oracle's deliveries cut arrivals anywhere, and now give sequels as an export does. Its exemption `TurnsOnFraming` is gone.

## In check

Older exports have no sequels, so `check` holds each process's newest arrival until the next block shows whether it goes on, and frames it anew if so (`rejoin.go`). An arrival is thus in memory whole.

That was not all. The oracle's executions were checked in blocks of 4 MiB and of 2,500 bytes: most differed in how spans were cut, and 7 in their violations.
In a file with no arrivals, a clock that leaps and comes back casts doubt on the lines above. If a block ended between, those had been `proven`. So judging now waits for the end of the file.

| 600 processes, 9.6M events, 4 cores, one run each | Neighbours | `pairs` |
|---|---|---|
| Judge after each block, as before | 2.1 to 2.5 s, 470 MB | 8.2 to 9.8 s, 450 MB |
| Save all, then judge, with no sorter | 4.6 s, 1,590 MB | 46 s, 1,320 MB |
| The same, trimming the cache after each block | | 56 s, under the profiler |
| Trim, keep the sorter, and judge a large group after each batch | 3.3 s, 650 MB | 9.2 s, 480 MB |

The first guess was that the sorter could go. But a large group then spends half its time sweeping the pairs that matched once through all the rest.
So a trace with a `pairs` rule is now always sorted on disk, which shows whether any clock without arrivals goes back. Only then does a large group wait.
`BenchmarkCheck`, alternately, in time order: 1.62, 1.45 and 1.65M events/s before, and 1.19, 1.28 and 1.12M after. Grouped by process it loses 2 to 5%.

## What is left

- A pipe cannot be read ahead, and a sender that cuts its own backlog need not give `sequel`. Their requests are separate arrivals.
- In blocks of 5,000 bytes, 40 executions of each world gave the same violations of pair rules, but for one in `boasts`, where messages contradict a false `offset`. That is [another bug](false-offset-by-order.md).
- A step that the sender does not report leaves the events of a good clock.

## A step forward within an arrival

A later reading vouched for the clock before a reported `step`, which may have put a slow clock right. That was a false proof in all 8 framings of `TestAStepForwardDoesNotVouchForTheClockBeforeIt`, the whole frame too.
Readings now count less the steps forward in between, in the judge and in every `sequel`. Ending the arrival at a step would be simpler, but the least step would then make a history of all before it.

On three nodes, a file of 2.6 MB that ended at the present was sent, and its export was cut by `split -l 1777` and posted to a fresh cluster. Both gave:

| Partner's clock | Before sequels | With sequels | Less steps |
|---|---|---|---|
| Good | `proven` | `proven` | `proven` |
| 6 s slow | false `proven` | `possible` | `possible` |
| 6 s slow, then put right | false `proven` | false `proven` | `possible` |
