# Mixed releases wrote, on six nodes

An independent test of the operator's tools upgraded three nodes of six. They held a whole shard, which changed its format, so the old binary could no longer be put
back, and all six said that they were ready. A replica waited only for its own shard's replicas.

A folder now records the peer protocol that all members are known to speak. With any other, the node runs no replica until every member accepts its connection, and
says whom it waits for. `TestNoShardRunsUntilEveryNodeHasTheNewRelease` shows it.

The cost is that an upgrade needs every member to be running once, or `--trust-disk`.
