# `verify` failed a right cluster when a member died

A plain `skewmon verify --seed 1` broke P3, while [its excuses were reviewed](../decisions/checkers-excuses.md). The first guess was busy cores, but `--faults dead-member` alone failed too.

Since fd1cfd73, a large group publishes one gap for all of a dead member's pairs. `verify` still waited for 599. It now accepts that one, if it names only the member and ends its pairs. `TestOneGapMayEndAllThePairsOfADeadMember` shows it.
