# An `all` rule's alert resolved during its outage

An independent test of the clients found it. A dead member was taken out of the rule, the others failed, and the alert fired. Retiring the dead member then resolved it for good.

All groups of an `all` rule shared one key, so the old group's last span cleared the new group's violation.

Each group is now a subject of its own, and the groups of a rule share one episode. A group that the rules no longer allow lets go of it. When a group ends, the episode stays open for the hold, so that an outage is one episode while members come and go. Keys also ignore the order of the processes, as the detector does.

`TestAnOldGroupDoesNotResolveTheNewGroupsAlert` and `TestAnOutageIsOneEpisodeWhileItsGroupChanges` show it, and `TestEpisodesThatAnEarlierReleaseSavedGoOn` covers the upgrade. The cost: an `all` rule's alert resolves one hold after its group ends, not at once.
