# Giving a rule's name to another kind of rule repeated and misordered verdicts

An independent test of the judge found two faults.

From `pairs` to `all`, on several shards, the `all` rule's shard judged the old pairs again, since it asked by name who owned them. It now asks by the two processes. `TestAnOlderPairIsNotJudgedWhereItsNamesAllRuleIs` shows it.

From `all` to `pairs`, the old search was 5 s behind, and its verdicts on a set of two came after the new pair's. Holding all new pairs back would let one silent member delay the others. The versions of such a name now run side by side, and go through one order: a violation that comes too late keeps its date under `RULE/via/MEMBER`, and a span that does is left out. `TestAnOlderSearchThatIsBehindKeepsTheOrderAndItsDates` shows it.

Across two shards nothing can order them, so a cluster now refuses such a change: see [bugs/owner-changes.md](owner-changes.md).
