# One burst of violations gave two storms

**Found by** `TestAStormGivesFewAlertsWithEveryViolationCounted`, which failed now and then on a busy machine.

**How it showed.** 590 violations at one instant came as a storm of 495 and another of 95. None was lost.

**Cause.** The judge takes several steps over such a burst. The alerts could read between two, and send the storm, which then takes no more predicates.

**Fix.** A new storm is sent once it has had no news for 0.4 s, or is 1 s old. The test is unchanged. **Cost.** A message that opens a storm comes up to 1 s later.
