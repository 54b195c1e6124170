# A pending change resolved the alerts of a rule in force

An independent test of the clients found it. While a change that dropped an `all` rule was pending, that rule's alerts resolved after the hold.

The kind of each rule was taken from the newest version, and the scope from the one before. A leader that took over during the wait had no scope at all.

The scope is now the rules in force together with any pending ones, and the kind of a rule is read from the same.

`TestRulesOnEitherSideOfAPendingChangeAlert` shows it. The fix costs nothing.
