# A failover resolved alerts whose verdicts had expired

An independent test of the clients found it. With `--retain 5s`, killing the leader resolved the alert of a violation that went on.

When its cursor had expired, alerting cleared every episode, and trusted the kept verdicts to raise them again. A lasting violation has only one verdict, which had expired too.

After such a loss the status now decides which episodes hold, until each predicate's next verdict. It also opens an episode for a violation that has none, as for a new receiver, and finds again the predicates of a storm that a failover does not save.

`TestAfterVerdictsExpireTheStatusSaysWhatHolds` and `TestAStormFiresForThePredicatesThatAFailoverForgot` show it. While over 1,000 predicates are violated or uncertain, the status is not whole, and those episodes do not resolve by it. A violation that begins and ends among verdicts that expire unread is still lost.
