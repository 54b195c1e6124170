# Adding a node sealed a paused sender

An independent test of the operator's tools found it. Three nodes had `--disk 64MiB`, and one sender had paused for 60% of that. `cluster add` of a fourth node sealed it, and its 13,920 events got 409. The same pause lost nothing before or after the add.

**Cause.** The split left two shards on a node, so each got half of the budget. Each was still charged all of the history that they share, and so was at 120%.

**Fix.** When a shard's budget shrinks, for any reason, the history that it holds keeps its share of the budget until it expires. That decides only seals and refusals: decided history expires at once, as before.

`TestAPauseThatFittedSurvivesASmallerBudget` and `TestASmallerBudgetStillSealsADeadProcess` show it. On real processes, with one and with two new nodes, the backlog was saved and nothing was `uncertain`.

**The cost.** Undecided history stays over the new budget until the sender returns or is sealed, also after `--disk` is lowered. A node that is sent both halves has two copies of it, so for that time it can hold up to twice `--disk`.
