# Fixed: a dismissed witness could crash the judge

Fresh seeds of `TestCountsAgreeWithOracle` found it, in about one of 500 stories with a change of rules. The judge panicked. Every replica judges the same log, so all of a shard's would have stopped at that entry. It was not shown on real nodes.

**Cause.** A late relay ruled out a count's witness, which gave the rule's retrial more to judge, and so retired its search. If that search had a later turn in the same wave, the turn was carried out for a predicate that was gone.

**Fix.** Those moments are handed over after the wave, as referrals are.

**Cost.** If a listed rule's old version retires in that very wave, the moment is not searched again, and stays uncertain.

`TestARelayMayDismissAWitnessWhileARetrialHasItsTurn` shows it.
