# Whether a count's stretch was proven could depend on the batches

**Found by** `TestRelaysAndShardsChangeNoAnswer`, in 4 of 10,000 seeds. No proof was false.

**How it showed.** The same events gave `proven` live and `possible` as a trace, or the reverse.

**Cause.** A witness has a run of matching states for each member, which is extended only as far as the window goes while the witness stands. The next witness was linked to it by the run's last state, and a later one might have shown that the member outlasted that start.

**A wrong guess.** I suspected a relay whose events came a step later. It showed before any was late.

**Fix.** A link that is not proven tries the member's next few states too, for as long as they are the same to the rule.

**Test.** That test keeps two of the seeds.
