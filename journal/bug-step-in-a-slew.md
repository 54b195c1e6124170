# A slew of the cluster's time can excuse an unmeasured clock's step back

**Open.** Found by [an independent test](cluster-time.md#an-independent-test), which made the oracle's nodes slew all day.

**What happens.** Most nodes are wrongly set back, and a minute later the cluster's time begins to lose a twelfth. A sender that nothing measures steps back by 50 ms, and reports that.
Its readings then gain on their arrivals, and half a second later the judge takes the clock to be right again. Its pairs are `clear` or `proven` under skew.
That was 6 of 600 days with bad clocks, one with a false proof. In 3 more, a clock that began an hour slow and was stepped right got no verdict; that is not traced.

It seems to need a time that is within about a second of the true one. With the nodes an hour fast and slewing, no step was excused in 600 days.

**Cause.** Those frames are exactly those of a clock that its daemon slews right. The nodes know better, but an unmeasured frame carries only its arrival. A measured one has `wall`, by which `track/slew.go` follows the slew.

| Option | Outcome |
|---|---|
| Save with each arrival that the time was slewing | Not built. It changes the entries, history and exports. |
| Save no arrival in a slew | Not built. Leaps, slow clocks and mixed predicates all rest on arrivals. |
| Slew at 500 ppm | Ends this in the oracle, with [all other harm of the slew](cluster-time.md#a-slower-slew), at a price. |

See `TestASlewDoesNotExcuseAnUnmeasuredClocksStepBack`.
