# Alertmanager never passed on a second brief violation

An independent test of the clients found it. With the defaults of both, a brief violation that followed another was only ever sent on as resolved.

An alert that joins an existing group waits for `group_interval`, five minutes, and the hold of 45 s ended first.

In Alertmanager a violation now fires for at least eight holds, six minutes by default. Raising the hold itself would also have delayed webhooks and the end of every long episode.

That alone left a second violation of the same pair untold, since its labels were those of an alert already sent. So a violation after the hold opens a new episode, and the episode's id is a label.

`TestABriefViolationOutlastsAlertmanagersGroupInterval` and `TestAViolationAfterTheHoldIsNewToAlertmanager` show it. The cost: a brief violation resolves there after six minutes.
