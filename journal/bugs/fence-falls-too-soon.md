# A fence was taken down while a predicate still waited behind it

**Found by** an independent test of upgrades, once, as a lead: with `--retain 20s` and a member that was silent for 11 minutes after an upgrade, a `clear` span came out of order.

**Cause.** A fence went after ten minutes if the verdicts before it had expired, whatever the new judge had yet to say. That clause was there because the other test was too coarse: any predicate that was behind any saved verdict kept the fence up.

**Fix.** One test replaces both. After ten minutes a fence goes unless some running predicate is behind its own saved verdicts. So it can stand for as long as `max_silence`.

**Test.** `TestAFenceStandsWhileAPredicateWaitsBehindIt`.
