# Verdicts are over 10 s late where load passes capacity (open)

The project's own benchmarks found it, in five settings: after all nodes were down for 30 s, after a hub was cut off for as long, under a costly rule with wide bounds,
while nodes were added or relays asked about, and with 997 tower machines or wide skew. [Performance](../docs/performance.md#loads-that-are-not-held) has the loads.

The cause is common to them. Saved events are judged oldest first and none is skipped, so a verdict waits for all the work before it. No verdict is lost.
Only speed or more cores can cure that, and neither was tried here.

`TestVerdictsAreInTimeOnANodeWithNoTimeToSpare` shows the costly rule in log time, as an expected failure. The others need the full load.
A hub of 8 or 12 neighbours that was cut off for 30 s was under 1 s late in log time, since its events pay for their own judging. So its delay on a cluster is that of the machines.
