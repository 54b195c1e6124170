# After a restore, two sets of rules had one version

An independent test of the operator's tools changed the rules during a rolling backup of six nodes, and restored them all. While one machine of shard 1 was slow to start, `rules apply` succeeded. Shard 1 never took those rules, and gave 18 false `proven` verdicts and 12 false `clear` ones on new events. With two changes in its archive, the archived rules replaced the acknowledged ones in every shard.

Versions are compared by number. Shard 0 gave out its own plus one, which shard 1's archive had already.

Shard 0 now gives out no number until every shard has told it, with a quorum, which rules it has. Its nodes ask as soon as they start, keep the answers in memory, and pass them to one another. So the answers outlast restarts in turn and moves, and never a restore.

`TestAChangeAfterARestoreOutranksTheRulesInEveryArchive` shows it. `TestRulesChangeWithoutAShardAfterShard0RestartsInTurn` shows that a shard may still be away.

**The cost.** A restart of all of shard 0's nodes looks like a restore. If another shard has had no quorum since, a change gets 503 until it has one, and `rules apply` tries for a minute.
A test of the fix showed that a shard which is lost for good then blocked every change. `--trust-disk` now lifts the wait (`TestTrustedDisksChangeTheRulesWithoutAShardThatIsLostForGood`).
That allowed the fork again, with 33 false `proven` verdicts when the shard was only late. Such a change now leaves out 1,000 numbers, so it is newer than what the archives have (`TestAShardThatWasTakenForLostTakesTheRulesThatChangedWithoutIt`).

Issuing the acknowledged rules again, once the fork is seen, would not have refused anything. But the shard would judge by the archived rules until then, and every comparison of versions would need to know of forks.

## Ready before the answers had passed

`TestRulesChangeWithoutAShardAfterShard0RestartsInTurn` failed now and then. It was first made to wait for the roll call, which hid the fault. Then a node of shard 0 was not ready until it had asked once, and the test still failed in CI.
Having asked is not having heard. In that log, shard 1's leader took the first rules 150 ms after shard 0, so the one attempt found nobody serving. Shard 1's nodes said that they were ready and were stopped within some 50 ms, probably before the next attempt.
An attempt just after a restart can be as empty, since it passes over a peer whose link has yet to come up.

Now a node that has caught up compares with shard 0's nodes, and with those of any shard that it lacks, what each has and lacks. It is ready once nothing is left to pass in either direction. A node that is down holds up nobody, a silent one costs 0.5 s, and a link that works only one way costs 6 s.
`TestAShardThatStartsAfterShard0IsNotReadyUntilItIsHeard` holds up shard 0's calls. Before the fix, its change was refused for the whole minute, as in CI.

Two ways were not built. Waiting for every shard would keep shard 0 from being ready while another is lost. Having other shards' nodes keep the answers would let those outlast a restore of shard 0.
