# A bad sender's clock stood in for the cluster's time

An independent test of the clocks had one reference an hour fast and another down. A client that was 10 minutes fast started at a fourth node, which had just restarted, and was soon set right. No verdict came for its predicates.

The node had two rival times, and let a clock that was near neither stand in. Its first labels then lay in the future, and were waited for. Such a clock now gets the earlier rival, since labels that are too early hold up nothing later. A node
that is no reference also counts its own clock as a third vote.

Refusing events during a tie was considered. It would stop all saving through that node for as long as one node is down and another's clock is wrong.

`TestABadClockDoesNotStandInForTheClustersTime` shows it. A clock still stands in at a node that has heard only one reference, where nothing can tell which of the two is wrong.
