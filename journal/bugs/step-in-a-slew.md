# A slew of the cluster's time excused an unmeasured clock's step back

Found by [an independent test](../decisions/cluster-time.md#an-independent-test), which made the oracle's nodes slew all day.

**What happened.** Most nodes are set back, and a minute later the cluster's time begins to lose a twelfth. A sender that nothing measures steps back by 50 ms, and reports that.
Its readings then gain on their arrivals, and half a second later the judge took the clock to be right again. Its pairs were `clear` or `proven` under skew.

**Cause.** Those frames are exactly those of a clock that its daemon slews right. The nodes know better, but an unmeasured frame carried only its arrival. A measured one has `wall`, by which `track/slew.go` follows the slew.

| Option | Outcome |
|---|---|
| **Save with each arrival that the time was slewing** | One spare bit of an entry's template, and `slewing` in exports. The rate is fixed, so two such arrivals say how much was lost between them. |
| Save how far ahead the time is | Not built. It is exact where a slew begins and ends, but changes every 3 ms, and frames would share no template. |
| Read it from the ticks | Not built. History is labelled again from its frames alone, and `check` has no ticks. |
| Save no arrival in a slew | Not built. Leaps, slow clocks and mixed predicates all rest on arrivals. |
| Slew at 500 ppm | Ends this in the oracle, with [all other harm of the slew](../decisions/cluster-time.md#a-slower-slew), at a price. |

**Fix.** Earlier leads rise with the slew. A lead of about nothing acquits nobody meanwhile, since every clock's passes through that.
Only to withhold acquittal would not do: afterwards the old best lead is too low by the whole slew, and any step looks made up.

**The same mistake elsewhere.** It seemed to need a time within a second of the true one. Days that begin 0.5 s or an hour fast, and slew towards the truth, showed more:

| What went stale | Effect | Now |
|---|---|---|
| The place that a clock keeps when it restarts unmeasured | At 83 ms a second it passed through any real skew, for a false `proven`, even an hour from true time | It follows the slew, for labels and for afterwards. That is only as exact as delays are steady, so the clock is doubted meanwhile. |
| A run of frames that keep pace | None did. A clock that was stepped right stayed dated an hour back, and its pairs waited. | It follows the slew. |
| Label time, as the yardstick for a measured clock | It passes every clock in turn, and a skewed one agreed with unmeasured partners for 0.1 s. Fresh seeds found this. | Near label time, a measured clock agrees with none that has no bounds. If it is away from its usual place, only measurements acquit it. |
| A lead just under nothing | It proved nothing, so skew was `clear` for a few frames as the slew ended | It counts once the slew has raised it. |

| Days of 600 with bad clocks that have a wrong verdict, and that stall | Before | After |
|---|---|---|
| The nodes are wrongly set back an hour | 6, 3 | 0, 1 |
| They are an hour fast, and are set right | 2, 1 | 1, 0 |
| They are 0.5 s fast, and are set right | 9, 0 | 1, 0 |

In the days that were left, [no monitor could know](../decisions/oracle-weather.md#days-with-wrong-nodes).

**Left.** A slew is flagged from about 60 ms in, so that the noise of probes flags nothing. That, and the gap between two frames at either end, passes for a change of delay.
A time daemon that slews the nodes' own clocks is not flagged, and counts as their drift.
A measured clock that had always been out still passed for agreeing with a partner's `offset` as the time went by it, which [was fixed later](slew-passes-clock.md). It still does beside nodes that are as far out.

See `TestASlewDoesNotExcuseAnUnmeasuredClocksStepBack` and `TestASlewMisleadsNothingThatIsKnownOfUnmeasuredClocks`.
