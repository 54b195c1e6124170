# A returning member's violation was dated seconds late

An independent check of clients' records changed a pattern to a list while a member was cut off. Its violation from before the change was dated 5 s after its start.

The listed version had published a gap by then. The older version ran after it, and its times were raised to keep the order. An `all` rule's versions did the same to each other.

Time that a name's verdicts have passed is now judged under `RULE/via/PROCESS`, with its own dates. `TestABacklogFromBeforeAMemberWasListedKeepsItsDate` and `TestAnOlderSearchThatIsBehindKeepsTheOrderAndItsDates` show it.

That time gets no clear spans, since they could not be published in order. A violation can still be moved by a few epsilons after a restart.
