# A witness that waited for two relays was reported twice

**Found by** `test/blackbox -seed 7102 -shards 3 -rate 500` in [the closing check](../measurements/closing-check.md), once, just after all nodes had been killed.
One witness of a plain `all` rule came under `RULE/via/s-9/v3` and under `RULE/via/l-1/v3`, with one date. It is true, and counts twice.

**Cause.** Two candidates of one moment waited for different relays, and then came to the same witness. A late witness was compared with only [the last 32](stall-repeats-witness.md#a-repeat-behind-a-relay) (`mostHeld` in `counts/court.go`).
Each relay's queue is worked off by itself, so after a long backlog more than 32 lie between the two.

**Evidence.** The story that shows it repeats nothing with `mostHeld` at 100,000. The cluster's own run was not replayed, so there this is the likely cause.

**Fix.** A witness that drops out of the last 32 is kept if a candidate of its moment still waits, until the pass has no candidate that old. A larger constant would only move the limit.
Each late witness is compared with the dates of all that are kept. That cost was not measured. Two candidates with different dates are still compared only within the last 32.

**Test.** `TestAWitnessThatWaitedForTwoLongBacklogsIsReportedOnce`.
