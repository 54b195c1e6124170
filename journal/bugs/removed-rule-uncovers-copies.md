# A change of rules changed which verdicts a restored split showed

An independent test restored a cluster across a split, and then removed its `all` rules over two processes. Their violations from before the split were then read twice.
Giving a pair rule's name to an `all` rule hid that rule's violations instead.

[Such a restore](restored-split-loses-verdicts.md) hides a shard's copies of verdicts on the other's predicates. The reader asked the current rules whose a predicate was.
An `all` rule stays with the parent, but once it was gone, its verdicts on two processes passed for a pair's, which may be the child's.

The parting now records the names of the `all` rules in the roster, and `Roster.Shows` reads only that and the plan. A node that has yet to learn the plan gives no verdicts, where it gave the copies too.

A verdict does not say what kind of rule gave it. A name that has both kinds among the versions that either shard keeps counts as a pair rule's, so that nothing is lost.
The copies of its `all` verdicts on exactly two processes can then repeat.

`TestAChangeOfRulesUncoversNoCopiesAfterARestore` shows it.

An independent test of the operator's tools found that the names raced with gossip. The parent could part before its node had heard of an added rule, or after it had taken the version that removed one. Their violations were then read twice.
The names now come from the two shards themselves: the child gives those of all its versions, and the parent adds its own. `TestARestoredParentHidesTheCopiesOfEachAllRuleSinceItsArchive` shows it.
The cost is that a change of kind from before the archive counts too, since a parent that has taken newer rules no longer knows which its archive had.
