# Open: slightly wider bounds spoil a narrow proof

This is what [the further proofs](bug-bystanders-spoil-proof.md) left. Under `at_least: 2` and `for: 60ms`, two members with bounds 1.8 ms wide prove 60.2 ms. If a third with bounds 4.8 ms wide counts too, the stretch is only `possible`. Nothing false is published.

A count keeps one proof for each power of four that parts its members' widths, and these share one. It takes a stretch that outlasts its `for` by less than the wider bounds. One proof for each distinct width would mend this case, at a cost that is quadratic in the members, and was not built.

`TestAMemberWithSlightlyWiderBoundsSpoilsNoProof` shows it.
