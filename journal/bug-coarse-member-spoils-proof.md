# Open: a coarse clock spoils the proof that a count lasted

Under `at_least` or `sum` with `for`, the proof starts from the newest event of every member that counts at that moment. It starts again only when too little weight is left.
If one of those events has very wide bounds, as one made while all nodes were down has, the start is as wide. The stretch is then `possible`, though other members with fine bounds prove it by themselves.

[The outside check](eighth-check.md) met it once, in a stretch of 235 ms, of which three towers with offsets proved 67 ms under `for: 60ms`. Nothing false is published, but `--alert-proven-only` passes over it.

| Option | Why it is not built |
|---|---|
| Start again when a member falls, if that gives an earlier start | It does nothing while the coarse member goes on counting. |
| Rely only on the members with the earliest sure starts | The coarse one may be needed at first, and so be in the start already. |
| Keep a start for each member's weight, and add up those that are old enough, beside the present proof | This should mend it. It is a second way to a proof, which needs the oracle's worlds with outages first. |

`TestACoarseClockSpoilsNoProofThatOthersMadeACountLast` shows it with three members.
