# Reported lengths were short while the cluster's time ran slow

**Found by** a tester, at 29ccf4dc.

**How it showed.** Nodes that were 10 s fast were set right, so the cluster's time lost one part in twelve. A clash of 8 s was then reported as 7.23 to 7.43 s.

**Cause.** A report measures each violation between two labels, and nothing said that their time had run slow.

**Fix.** The judge notes the times in which measured frames were dated in a slew. A report sums those parts of its range a second time, and adds an eleventh of them to `violated_most_ns`.

**A wrong guess** was that verdicts and totals needed new formats. A violation is published before its length is known, so a flag on it would not even do.
The least and the estimate are left alone: an unmeasured pair's labels do not slow, and a short violation's estimate is already timed by a reference.

**Test.** `TestAViolationsBoundsHoldItsLengthWhileTheClustersTimeRunsSlow`. It now reads a shard's report. Before, it worked one out from a verdict's dates, which are rightly in the cluster's time.

**Cost.** A long violation's estimate stays a twelfth short. Beyond 16 slews the nearest are joined, which only raises the most. Slews under earlier releases are not known.

**Second opinion.** The moved test is stricter. The old one worked out the length by a copy of the report's formula. This one reads a report after a restart, for four placings, and bounds it from both sides.
