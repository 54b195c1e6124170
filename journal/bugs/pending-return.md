# While a rule's removal was pending, a member that restarted was never judged

An independent test of several shards found it. Only the newest rules bring copies unasked. A process of older rules was copied when it was first
found, and after that whenever its predicates waited for it. Once it had closed it had no predicates, so nothing noticed its return.

The search for such processes now also names those that left before the newest rules begin, and the home answers with their newest incarnations.
Two relatives were found by reading. A large group's quiet member never asked for more, and now does. A search moved its bookmark even if the
replica that gave the copies was behind, and now checks that they came.

`TestAMemberThatReturnsIsJudgedWhileItsRulesRemovalIsPending` shows it. The search, once a second, grows by the names that have left and are not yet forgotten.
