# A few large undecided events outgrew `--disk`

An independent test of the operator's tools paused one process of a ring while the others sent states of 10 KB. The folder reached 152 MiB under a budget of 16 MiB, and nobody was sealed or refused.

Expiry copies up to 2,048 undecided events of each process out of its way, whatever their size, and what is copied counts for at most half the budget. So expiry was never blocked.
Once the copies are past that half, it now stops for any process with more than 128 events in the way, and the silent one is sealed as documented.

A first attempt stopped for any undecided event. That left a shard with very many processes full, and gained nothing, since each keeps a whole chunk anyway.
`TestLargeUndecidedEventsDoNotOutgrowTheDiskBudget` shows it.
