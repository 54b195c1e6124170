# With one node down, another's drifting clock was no longer outvoted

An independent test of the clocks let one node's clock gain 900 ppm, and killed another node. An `all` rule over two good, measured senders was `uncertain` from 6 s later on.

Each node carried the dead reference's wall clock along with its own. So each counted its own clock twice, and the cluster's time differed between the two without limit. A silent reference now keeps pace with the live
one that was nearest to it, which every node chooses alike.

`TestNodesAgreeOnTheTimeWhileOneIsDeadAndAnotherDrifts` shows it. If the chosen clock begins to drift only afterwards, the cluster's time follows it on all nodes, since two clocks cannot tell which of them is wrong.
