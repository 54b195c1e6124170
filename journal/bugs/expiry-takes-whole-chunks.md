# One step of expiry can take half of the events

A tester found it on real processes, at 39ddcd5e. 29ccf4dc has it too. It is fixed.

**To reproduce.**

1. Start three nodes with `--disk 80MiB`. Use 16 processes in 8 pairs, `epsilon: 1ms`, and a `neighbours` rule `a.c == b.c`.
2. Post one event a request, for each process in turn. Give each the same `c` and 15 kB of new random hex, so that violations take much of the budget.
3. Stop when `/v1/processes` first shows `expired_events`.

About a sixteenth of the events should be gone. 700 of 1,440 were, while `status` and the verdicts reached back to the start.

**Cause.** Events expire by chunks, and a chunk goes with the step in which it began. A chunk ends after 512 events, 128 frames, 1 MiB of values or 8 s. Here the budget held about 8 s, so one chunk spanned half of the steps. `Expiry.Gentle` copied such a chunk forward, but `Machine.expire` turned that off once history outgrew its budget. A shard thus loses at most one chunk of each process too early, which matters only where few chunks fit.

**Test.** `TestOneExpiryTakesASmallPartOfTheEvents`, whose senders now hear of marks, as a node's do. A first draft, with a third of the budget, looked only at the first expiry and did not show the bug.

**What failed.** We kept `Gentle` on until the shard needs room. The copies count against the budget, so more steps expire, and the verdicts go in place of the events:

| One run each | Events expired | Violations readable | Rounds of the 8 pairs |
|---|---|---|---|
| As it is | 700 of 1,440 | 603 | 720 |
| `Gentle` past the budget | 420 of 1,936 | 498 | 968 |

Verdicts are what users keep history for, so that is no gain.

**Fix.** [A chunk ends at the first key frame after a mark](../decisions/history-that-fits.md#chunks-end-at-marks), and the Go client is told of marks. One that is built with an earlier release is not, and loses as before.
