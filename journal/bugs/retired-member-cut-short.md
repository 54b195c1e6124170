# A change of rules cut a retired member's pairs short

An independent check of clients' records found that any change, even to the same rules, ended the pairs of a retired member where they stood. Events that both processes had saved got no verdict.

A change brought forward every end that a predicate had, taking each for the end of a pending change. A retirement sets one too.

A change now moves only terms, and none of an untouched rule. A changed rule also makes pairs with those who left just before its date, since their last intervals can still match. `TestAChangeOfRulesDoesNotCutARetiredMembersPairShort` shows it.
