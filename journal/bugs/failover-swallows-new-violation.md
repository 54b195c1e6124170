# A failover let a new violation join an episode that was over

An independent test of the connectors restarted the leader while a cleared episode was being kept for Alertmanager, and violated the predicate again. The new leader had
started every episode's hold afresh, so the violation joined the old alert, and nobody was told.

How long each episode has had no news is now saved with it. `TestAViolationAfterTheHoldIsNewsAcrossAFailover` shows it. The time between the last save and the
takeover is not counted, so a hold can last that much longer.
