# Open: a restored holder that has not heard of a split may acknowledge its child's events

It is what [the fix for a restore across a split](bug-nested-restore-lacks-violations.md) leaves, and was found by reading.

Two of a restored parent's holders take the newer roster while the third is paused or down. It returns with the old roster, and sends frames to the leader, which does not look at what it is sent.
If that is before gossip reaches it, which takes about 100 ms, and before the parent has parted again, the parent saves and acknowledges events that the child never gets. A holder whose own ruling is put off may do the same.

**Left to try.** A fence in the parent's log: an entry that has the machine refuse frames until it has split. It must be lifted if the roster is refused after all, and a parent with no quorum cannot write it.

`TestAHolderThatMissedTheNewerRosterAcknowledgesNothingOfTheChilds` plays that with a late start. It has not shown the fault in 5 runs. A pause is likelier to, and the tests of nodes have none.
