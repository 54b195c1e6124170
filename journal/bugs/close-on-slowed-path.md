# A close on a path that had just slowed made the next run's beginning clear

**Found by** the oracle, with good clocks. A measured sender's frames became 40 ms slower. It closed 0.4 s later, and its next run began at once.

**How it showed.** A violation in that run's first 30 ms lay in `clear` time.

**Cause.** A last frame that looks like a freeze is dated at its arrival, so that the doubt lasts until then. This one raised no doubt, since the frames before it were as late. So the old state was judged for 40 ms past its end.

**Fix.** The frame keeps its date if fresh measurements have shown the path to be that slow (`drift.delays`). `TestASenderThatClosesOnASlowedPathHidesNothingOfItsNextRun` shows it.

## A second way

An independent test of the clocks showed it again on real processes, in most runs. The last frame was compared with the narrowest coarse one. That may be a hiccup from before the path slowed.

It is now also compared with the latest frame that a fresh measurement followed. If it still looks frozen, its event counts as bad, so the time up to its arrival is `uncertain` and never `clear`.
That costs a good clock one trip's doubt, if its last frame is over epsilon later than those before. `TestACloseOnASlowedPathClearsNothingOfTheNextRun` shows both.
