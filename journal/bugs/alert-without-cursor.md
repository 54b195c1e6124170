# A violation that held as alerting began could alert without its cursor

Fixed. `TestAlertmanagerHearsOfAnEpisodeThroughFailovers` showed it on a starved machine, and was at first changed to avoid it.

**Cause.** With no saved state, alerting takes from the status what holds, since those verdicts may have expired. The status shows a violation once it is judged, but its verdict can be read only once it is saved.
An alert sent in between had no cursor. Alertmanager does not notify again for a new annotation, so people got no link to the evidence.

**The fix.** Such a violation waits for its verdict, for up to 5 s. One whose verdict has expired is that much later, and has no cursor, since there is no verdict to name. If the verdict comes after all, the episode's next message has its cursor, which `TestAlertsCountEachTrueViolationOnceThroughFailovers` requires.

Two other ways were not built. To read up to the status with a bounded subscription would let one shard without a quorum hold up the alerts of all.
To ignore the status at the first start would hide a lasting violation whose verdict has expired.
