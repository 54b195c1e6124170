# Fixed: a dropped rule could not be added again

A tester of the fixes had it as a lead: an `all` rule that was dropped seconds before "may have been of another kind". The short `--retain` of that run was a wrong guess.

Earlier rules of 8 KB or more are kept in outline, with two of each rule's processes. The parser refused an outline with `at_least: 3`, as having too few, and its callers took that whole version for lost. So no rule of it could be added again, or be explained by its own terms. Saved rules now skip that check, which also mends the outlines that are already stored.

`TestTheOutlineOfEachFormOfRuleCanBeReadAgain` shows it.
