# A good clock whose last frames were slow was doubted

This was a known fault, and an independent test of the clocks showed it on real nodes. A client's requests took 30 ms for its last 0.3 s, and it then closed. Its violation in that time was not reported.

Frames that still wait for a fresh measurement when their process ends count as bad if they allow for a freeze. That was judged against the clock's last narrow place, though the
frames just before them had been as late and had proved only delayed. Their delay is now allowed for.

`TestALastFrameThatIsNoSlowerThanThoseBeforeItIsNoFreeze` shows it, and that a longer freeze is still caught. The cost: a freeze is missed if it is no longer than such a delay, comes just as that ends, and the process
ends before its next answer.
