# A short lag never ended, on nodes with little to spare

The benchmark found it, with slow messages between the towers. The same build held the load at 1.5 to 1.7 cores in one run, and fell seconds behind for good in the next.

A lag of 150 ms, as from a cold start or a collection, made the nodes hold frames back. The backlog then waited in the senders, which drifted up to a second apart, and further if one node was quicker. Walks met relays that were not yet saved, so each event cost more than on time.

A lag of up to 0.75 s now stays in the log, in order. In a longer one, no node runs ahead while the last is busy. And a load that begins gets a long flush interval at once.
A replay showed that late frames cost no more while their senders are level. [The decision](../decisions/the-node-around-the-judge.md#a-short-backlog-stays-in-the-log) has the figures.

The tests are `TestAShortBacklogStaysInTheLog`, `TestANodeThatIsAheadLeavesALogIdleWhileTheLastIsBusy`, `TestAProcessIsHeldToItsWindowOnlyOnceItIsFarBehind` and `TestPacerLetsNoBacklogBuildUpAsAHeavyLoadBegins`.
