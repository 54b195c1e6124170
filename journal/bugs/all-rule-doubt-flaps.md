# An `all` rule's alert on doubt resolved and fired again after a failover

An independent test of the connectors found it, with default settings. The rule was `uncertain` and had alerted. Shard 0's leader was killed, and the group changed within 10 s. The alert resolved, and came again under a new `id`. So it did after an upgrade.

The start of a doubt was not saved. So the next group had to be in doubt for a whole `--alert-uncertain`, and the hold ran out first.

A new leader now dates a doubt by the episode that it has taken over, also one that an earlier release saved, and the doubts that ended with their groups are saved.
`TestAnAllRulesDoubtGoesOnAcrossAFailover` shows all three ways. It costs two times for each `all` rule in the saved state.
