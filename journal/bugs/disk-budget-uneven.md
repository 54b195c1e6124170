# With uneven replicas, a folder outgrew `--disk`

An independent test of the operator's tools ran two shards on four nodes, and two folders stayed at 1.12 times `--disk`. A shard's leader divided the budget by its own
number of replicas, and its followers could hold more.

It now gets [the least that any of its nodes can give](adding-a-node-deletes-history.md). `TestNoNodesShardsKeepMoreThanItsDisk` shows it. Nodes with fewer replicas leave part of their budget unused.
