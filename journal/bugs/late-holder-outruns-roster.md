# Open: the last holder of a restored shard can take events before it hears of a split

**Found by** `TestTheNewerRosterWaitsForEveryHolderOfARestoredParent`, once, on a crowded machine. It had passed in five whole runs of its package that day.

**How it shows.** Two holders of the older shard wait for the third. That one starts, is ready within 30 ms, and acknowledges events. The older history has then gone on, so the newer nodes are turned away, and stop with the cause.

**Cause, by reading the logs and the code.** The two that wait offer it the newer roster only every 100 ms. A node that starts after `trust-disk` does not look for a newer roster first, and the leader takes the proposals that it passes on.

**A second symptom.** Six copies of the test on four cores, at a load of 300, failed four times in a few dozen runs in another way: a holder took the newer roster while the third was still away.
By reading, calls that time out make the shard not look like an older archive. Those runs ended there, so we do not know whether the third could then have lost events. The test still fails on that.

**A cure, not tried.** Such a node could ask its fellow holders for a roster that they are holding back, before it saves anything. Or the leader could refuse forwarded frames while it doubts. It was found too late to change how nodes start.

**Test.** That test now reports this outcome as the known bug, and still requires every acknowledged event.

## For users

Archives from either side of a split are started after `trust-disk`, and a sender reaches the last of the older nodes just as it starts. The newer nodes stop, and say why. On a starved machine the others may also not wait for it. No loss was seen. Restore again, and start all nodes before any sender.
