# A node that held a roster back stopped healthy ones

An independent test of the operator's tools found it. A node had once been restored, then missed a split, and returned while a fellow holder was down. Nodes that restarted could then exit as `superseded`, for good.

The node [held the newer roster back](restored-apart.md). Asked for its opinion, it fetched the newest roster from the control shard, held that back too, and compared the asker's with its own old one.
`learnRoster` now fails unless the node has taken the roster. `TestANodeThatHoldsARosterBackStopsNobody` shows it.
