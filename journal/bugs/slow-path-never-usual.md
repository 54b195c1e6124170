# A slower path never became the usual one when the nodes' time was off

An independent test of the clocks set the nodes 50 ms fast and slowed one sender's path. Its clock later stepped and was slewed back, and the doubt never ended.

Any clock far from the cluster's time counted as faulty, and a faulty clock learns no slower path. Simply letting it learn was tried, and lets coarse bounds end the doubt about a clock that
has always been wrong. So the slower path is now learned apart (`track/slower.go`). When measurements return to it after a fault, the belief returns to the fine place from before.

`TestAFaultOnAPathThatHadSlowedEndsThoughTheClustersTimeIsOff` shows it, and that a clock which was always wrong stays in doubt. No cost is known.
