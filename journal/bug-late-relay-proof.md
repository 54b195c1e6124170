# A proof through a late relay is never published (open)

The project's own record had it, as a way in which `check` differs from the cluster.

A violation whose proof alone depends on an unsaved relay waits 5 s, and is then published as `possible`. A verdict is never changed and a violation is reported once, so it stays so when the relay's
events come. `check` has them all, and says `proven`. To wait longer would make the report late. A second report under `RULE/via/RELAY` would count the violation twice. Neither was built.

`TestAProofThroughARelayDoesNotDependOnWhenItIsSaved` shows it, as an expected failure.
