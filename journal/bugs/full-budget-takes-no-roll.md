# A full disk budget never cleared under an `all` rule over a pattern

An independent test of the operator's tools found it. With two shards, senders resent their backlog after an outage of 8 s, the budget filled, and most never saved again.

The rule judges only up to a committed roll. The roll waited for the copying sessions, those waited for room, and room waited for the rule.
The search for the members of older rules waited for room in the same way.

A full shard now asks the homes for the patterns' members, copies only the beginning of those that it lacks, and commits the roll. The rule then waits for
each member like any predicate, which makes it overdue, and brings the rest a round at a time. Letting the sessions run instead would have overdrawn the budget by all that the homes hold.

`TestAFullShardStillTakesTheRoll` shows it.
