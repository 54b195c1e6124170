# A close on a path that had just slowed made the next run's beginning clear

**Found by** the oracle, with good clocks. A measured sender's frames became 40 ms slower. It closed 0.4 s later, and its next run began at once.

**How it showed.** A violation in that run's first 30 ms lay in `clear` time.

**Cause.** A last frame that looks like a freeze is dated at its arrival, so that the doubt lasts until then. This one raised no doubt, since the frames before it were as late. So the old state was judged for 40 ms past its end.

**Fix.** The frame keeps its date if fresh measurements have shown the path to be that slow (`drift.delays`). `TestASenderThatClosesOnASlowedPathHidesNothingOfItsNextRun` shows it.

**Limit.** The two tests of delay are not the same. A close under jitter of over epsilon, may still be dated late without doubt. No run has shown that.
