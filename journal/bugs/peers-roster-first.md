# A starting node could take a peer's older roster for its own

`TestTheOperatorChoosesIfBothSidesHaveSavedEvents` failed once on a busy machine. A node that had stopped with version 3 of the roster logged version 1 as its first line.
It then held itself to have saved events apart, and its fellow waited for it for ever. Nothing was lost.

A node opened its port before it took the roster from its folder. In that gap a restored peer's gossip got there first, and the node's own roster then looked like a change that it had missed.

Taking the roster before opening the port would leave `/readyz` silent while replicas open. So the node now passes over all news until it has its own roster. Gossip repeats it 100 ms later.

## An independent test

A reading of each call that can arrive in that gap found the converse. A peer that asked for an opinion of its older roster got an empty one, and could take that as leave to start.
The node now answers with its folder's roster if that is newer. The gap is too short to hit on real nodes, so the test calls the node directly.
