# Certainty depends on where an unmeasured sender's first batch is cut (open)

**Found by** an independent test of [slow clocks](slow-clock-proves-nothing.md), which asked why the oracle's test of batching had been narrowed.

**What happens.** A sender's least delay, L, is taken from each frame's last reading. Events with the same `arrived` are usually one frame. They are several if a request has over 1,024 of one process,
if they straddle one of `check`'s blocks of 16 MiB, or if an export is sent again in other pieces. A state in an earlier piece then has a greater L, unless an earlier arrival was as prompt. So it is nearly always an incarnation's first batch.

- A proof is lost, which is safe. `TestCertaintyDoesNotDependOnHowAnArrivalIsCut` shows that.
- If that piece is over 1 s old for every process, it passes for a history. It is then proven by epsilon alone, as it would be if the pieces had arrived apart.

## Options

| Option | Why not |
|---|---|
| Count only the events up to the opening one | It depends on no batching. But every first batch then loses its proofs, and one that is over 1 s long passes for a history though it ends at the present. That trades a rare difference for a common false proof. |
| Wait for the rest of the arrival | Nothing says that there is a rest, so a silent sender would hold up a report that is due. |
| Save the arrival's last reading with each frame | That would mend the cut at 1,024, for a new field in the log. `check` would have to join frames across its blocks, and an export in pieces would still differ. Not built. |

The oracle's `TurnsOnFraming` leaves these proofs out of its test of batching, and must go with the fix.
