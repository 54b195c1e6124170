# A change of rules dropped a returned member

An independent check of clients' records found that a pair got no verdict again, ever, if its member had restarted just before any change of rules.

A change withdrew every predicate that was to start after its date, taking it for part of a pending change. The pair of a return starts then too. The rule itself was untouched, so nothing made the pair again.

A change now leaves the predicates of an untouched rule alone. More generally, a pair has a term, which only the rules set, and a member's silence can end it sooner without changing that (`detect/term.go`).

`TestAChangeOfRulesKeepsThePairOfAMemberThatHasJustReturned` shows it. `TestMembersThatOverlapAreJudgedOnceWhateverBefallsThem` draws closes, crashes, retirements, silence, ties, late arrivals, changes and restores independently. After each step it requires that `missingPairs` finds no two members that nothing would judge. On the unfixed judge about a third of its stories failed.

The same function finds the dropped pairs in an earlier release's checkpoint, and the upgrade starts them again from the time that is still undecided (`TestAnUpgradeBringsBackThePairsThatWereDropped`). What lay before that stays without verdicts. Each predicate takes one more label in memory.
