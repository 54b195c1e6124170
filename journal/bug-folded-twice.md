# Open: a report can count folded time twice

A late fold under `RULE/via/MEMBER` may cover time that the rule's own folds cover. `folded_ns` adds both. It was noticed while the same mistake was mended in the violated time.
The index remembers which of a group's time was violated, but not which was folded. A fix must remember that too.
