# `cluster add` refused a node that had restarted

An independent test of the operator's tools drained a node, restarted it, and added it again. It was told to start the node first. The check that the node runs had used a
connection from before the restart, and took its failure as final. A failure closes all such connections, so the check now asks once more.
`TestADrainedNodeIsAddedAgainAfterARestart` shows it. An address that does not answer takes twice as long to refuse.
