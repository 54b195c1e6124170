# After a restore, two sets of rules had one version

An independent test of the operator's tools changed the rules during a rolling backup of six nodes, and restored them all. While one machine of shard 1 was slow to start, `rules apply` succeeded. Shard 1 never took those rules, and gave 18 false `proven` verdicts and 12 false `clear` ones on new events. With two changes in its archive, the archived rules replaced the acknowledged ones in every shard.

Versions are compared by number. Shard 0 gave out its own plus one, which shard 1's archive had already.

Shard 0 now gives out no number until every shard has told it, with a quorum, which rules it has. Its nodes ask as soon as they start, keep the answers in memory, and pass them to one another. So the answers outlast restarts in turn and moves, and never a restore.

`TestAChangeAfterARestoreOutranksTheRulesInEveryArchive` shows it. `TestRulesChangeWithoutAShardAfterShard0RestartsInTurn` shows that a shard may still be away.

**The cost.** A restart of all of shard 0's nodes looks like a restore. If another shard has had no quorum since, a change gets 503 until it has one, and `rules apply` tries for a minute.
A test of the fix showed that a shard which is lost for good then blocked every change. `--trust-disk` now lifts the wait (`TestTrustedDisksChangeTheRulesWithoutAShardThatIsLostForGood`).
That allowed the fork again, with 33 false `proven` verdicts when the shard was only late. Such a change now leaves out 1,000 numbers, so it is newer than what the archives have (`TestAShardThatWasTakenForLostTakesTheRulesThatChangedWithoutIt`).

Issuing the acknowledged rules again, once the fork is seen, would not have refused anything. But the shard would judge by the archived rules until then, and every comparison of versions would need to know of forks.
