# Fixed: a moment was clear between two changes that seem to cross

Two processes match, and each sets its state again to one that still matches. `b` does so on hearing of `a`'s change, but its corrected time is the earlier.
Between those two times the sweep holds `a`'s old interval against `b`'s new one. The message sets those apart, so that time was `clear`, though the rule was broken throughout. ddd3f41 gives the same verdicts.

`test/blackbox` allows for such a span of 0.5 ms on measured clocks. It found one of 0.56 ms, among 679,000 true violations. A frame that an outage held up had bounds from -0.09 to 1.51 ms, around a true offset of 1.39.
The coarse frame after it kept that middle, and so was dated 0.68 ms late.

The fault was wider than first thought:

- Plain `all` rules had it too. Counts did not, nor did rules with `for`, whose stretches go by the order of intervals.
- The two intervals need not match. Under `a.x || b.x`, a handover with an overlap seems to have a moment in which neither holds.
- If such changes come faster than the clocks differ, the intervals that seem open are always apart. Nearly all of a standing violation was then clear.

## Options

| Option | Outcome |
|---|---|
| Let the violation before it go on | A violation covers only up to its earliest end, so that time would have no verdict. Readers and checkers rely on that. |
| Date the next violation from the earlier change | A violation covers only from its latest start. |
| Never date a receipt before its sending | That removes the cause, but most stamps are saved without a time, so a label would depend on another process's events. |
| Call it `uncertain` whenever open intervals match and are apart | Every correct handover of a lock on unequal clocks would be in doubt. It also misses `a.x \|\| b.x`. |
| Call it `uncertain` if every state that the processes can have been in satisfies the rule | Chosen, as package `crossing`. Counts keep their own test by weights, and share the verdict. |

If the evidence allows a lapse, the time stays `clear`: a span's ends are only as good as the clocks.
The span has the message `verdict.Crossed`, so that `state` and `explain` blame no clock for it. A fold covers it, or a storm's folds would end at each crossing.

## Cost, and wrong turns

A pair asks only at an opening that ends or begins a violation, so the bulk join and the screen are as they were. In `BenchmarkTowers` the violations of `tidewell` and `network` are the same, and the test takes about 1% of the profile.

- The first quick test asked whether any of the next 16 intervals matches. At 50,000 changes a second under 3 ms bounds it always passed, and a burst took 88 steps where 5 are allowed.
  It now asks for one interval of the other process that matches on both sides of the close.
- An `all` rule that waited in this test published its witness again. `settledTo` prevents that.
- The oracle held clear spans only to single violations, and so saw none of this. It now looks at unbroken runs in true time, and accepts the new spans only between changes that really are out of order.

## An independent test

Three nodes with three shards judged nine pairs of HTTP senders for 14 s, through three changes of rules and a `kill -9`. Each pair had two `pairs` rules, an `all` rule and a count, with and without `for: 100ms`.
Clocks were 2 ms apart, or drifted to 9 ms and back. Before the fix, one standing violation had 557 clear spans, and 10,371 when it changed every 1.3 ms. After it there were none, and a lock's handovers were clear throughout.
The 8 [short stretches called long](short-stretch-called-long.md) were gone too. That run, and the tests written from it, found six more faults.

| Seen | Cause | Now |
|---|---|---|
| 1.8 ms was `clear` when the message that ended a skew window crossed | The test read no state from within the window, and under `for` no stretch was left to cover the time | A window's states count. Under `for` the test is made right after a doubt. |
| The first crossing was `clear` if the event before gave no HLC | The walk stopped at that event | It goes on to the first that has one |
| A count's stretch of 72 ms was `uncertain` under `for: 100ms`, and would be under `10m` | A crossing counted as a skew window, whose length is unknown | Only its own 1.8 ms are |
| A pair whose changes kept crossing was `possible` after 5 s, and not `proven` after 100 ms | A proof was sought only while the open intervals were a witness | It is sought while the condition has surely held |
| `status` left out a count during a crossing | A count's current condition has only witnesses | It is listed as violated |
| A crossing alerted as skew, under a very short `--alert-uncertain` | Alerts read only the reason | It is no doubt to them |

The 11 clear spans that still lay in a true violation were the same before and after those fixes. In the five that were traced, the evidence allows an order in which the condition lapses.
