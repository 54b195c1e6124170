# A freeze that was shorter than a round trip was made up for as if it were delay

A node raises the high end of a late frame's range, so that its middle stays where it was. It dropped its idea of the usual delay only once the whole range had fallen below it, or after a second.
So after a freeze of 3.5 ms on a round trip of 3.3 ms, every frame seemed 3.5 ms late. Replies had shown the fall, and the raise hid it again. A pair that was 7.5 ms apart
had violations reported, and time cleared, where the spec asks for `uncertain`. The bounds themselves held.

We met it while testing the tests of [closing measurements](../decisions/closing-measurement.md). The oracle's test passed with that rule broken on purpose, because its freezes were too long to use it.
With short ones it failed, and went on failing with the rule switched off.

The usual low end now falls by as much as the high end has, if that is over a tenth of epsilon. Less is the noise of replies. If replies have only become quicker, one late frame goes without its raise,
and the next quick one restores the usual end. `TestAFreezeThatIsShorterThanARoundTripIsNotTakenForDelay` shows it.
