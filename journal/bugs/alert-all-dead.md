# No alert fired once all of a predicate's processes were dead

An independent test of the clients found it. At `max_silence` the waits resolved, and no alert for uncertainty followed. From reading, it also suspected that an `all` rule whose group changes often never alerts.

The length of a doubt was measured only by new spans. With no live process there are none, and each group's end started the count again.

The status now says how long an uncertain predicate's processes have been silent, and alerting polls that. An `all` rule's doubt carries over to a group that begins where the last ended.

`TestAPredicateWhoseProcessesAreAllDeadAlerts` and `TestDoubtAddsUpOverAnAllRulesGroups` show it. Such an alert may have no `cursor`.
