# Adding or replacing nodes crowds one, and deletes history

A tester found it on real processes. 29ccf4dc has it too, and loses more. Six nodes with `--disk 24MiB` held two shards of 15 MiB each.
Growth to eight or nine nodes expired a quarter of the events. Growth to seven lost nothing, but to replace one of those seven then expired a third.

**Cause.** `placement.Spread` counts replicas, not bytes. Each half of a split keeps all of its parent's history. So a node that gets halves of two different shards needs twice the room, and both budgets are halved.

**Fixed for `replace`.** The new node now takes exactly the old one's seats, which are known to fit. `TestAReplacementTakesExactlyTheOldNodesSeats` shows it, and the tester's run loses nothing. It costs nothing.

**Fixed for `add` and `drain`.** To prefer relatives is not enough: on nine nodes with two replicas each, each founder's nine replicas leave one over.
So [placement goes by bytes](../decisions/history-that-fits.md#placement-by-bytes-and-not-empty-children), and stays uneven until the common history has expired.
`TestGrowthGivesNoNodeTheHistoryOfTwoFounders` shows the placement. `TestAClusterThatGrowsFromSixNodesToNineKeepsAllItsHistory` and `TestADrainPicksTheReceiversThatHaveRoom` run nodes.
