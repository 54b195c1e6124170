# Certainty depends on where an unmeasured sender's first batch is cut (fixed within a request, open across `check`'s blocks)

**Found by** an independent test of [slow clocks](slow-clock-proves-nothing.md), which asked why the oracle's test of batching had been narrowed.

**What happens.** A sender's least delay, L, is taken from each frame's last reading. Events with the same `arrived` are usually one frame. They were several if a request had over 1,024 of one process,
and still are if they straddle one of `check`'s blocks of 16 MiB, or if an export is sent again in other pieces. A state in an earlier piece then has a greater L, unless an earlier arrival was as prompt. So it is nearly always an incarnation's first batch.

- A proof is lost, which is safe.
- If that piece is over 1 s old for every process, it passes for a history. It is then proven by epsilon alone, as it would be if the pieces had arrived apart.
  So a clock that is 200 ms slow gave a false `proven`. That had been argued but not tested, and it is the worse half.

`TestCertaintyDoesNotDependOnHowAnArrivalIsCut` shows both.

## Options

| Option | Why not |
|---|---|
| Count only the events up to the opening one | It depends on no batching. But every first batch then loses its proofs, and one that is over 1 s long passes for a history though it ends at the present. That trades a rare difference for a common false proof. |
| Wait for the rest of the arrival | Nothing says that there is a rest, so a silent sender would hold up a report that is due. |
| Save the arrival's last reading with each frame | Chosen, for full frames only: see below. |
| Save only that the arrival reached the present | One bit ends the false proof. But good clocks would lose the proofs of all but their last frame. Not built. |
| Export that reading with every event | It would mend every cut of an export, for a new public field on each plain event. Not built. |

## Within a request

The framer knows when it cuts an arrival only because a frame is full. Each such frame now has the greatest reading that followed it (`Measurement.Sequel`), and L counts that. No other frame pays a byte.
Only later readings count, since one from before a step back must not vouch for the clock after it. The field is not exported, as framing an export gives it again.
Without it, 4 of the 6 cut cases of `TestCertaintyDoesNotDependOnHowManyFramesAnArrivalFills` had the wrong certainty, two of them a false proof. `TestALongFirstRequestIsNoHistory` has real nodes.

That test first failed with the fix, since the command line's uploader begins with a small request. Separate requests are separate arrivals: when the first is judged, nothing says that another will follow.

**Left.** `check` frames each block by itself, and would have to look ahead. An export that is sent again in other requests is framed anew. A later reading that leaps over 1 s past the arrival is ignored, with those before it in the same sequel.

The oracle's `TurnsOnFraming` leaves these proofs out of its test of batching, and must go with the rest of the fix. Its deliveries cut arrivals anywhere.
