# A storm kept firing while another rule had a thousand violations

An independent test of the connectors killed the leader while one rule had a storm and another had over 1,000 lasting violations. The storm then cleared, and went on firing.
A new leader keeps a storm open until a status has shown all violations, and it asked for only 1,000.

It has the [cause and the fix](thousand-waits-hide-the-rest.md) of the hidden waits. `TestAStormResolvesAfterAFailoverBesideAThousandViolations` shows it.
With over 100,000 predicates violated, such a storm still fires until they are fewer.
