# Many rules that were behind stopped the whole shard

An independent test of the core gave one node 60 rules with no key, and one burst of 8,000 events. With no more load, the judge's lag grew by a second each second.
Other processes' events got 503, a cheap rule got no verdicts, and the rules could not be changed.

Each tick paid every rule a full share of spare work, so it cost the number of rules times 10 to 25 ms. The leader proposed a tick every 200 ms however many were unapplied, so dearer ones queued without end, ahead of all frames.

Rules that are behind now share the spare work of four. And while there is a backlog, the leader waits for an unapplied tick twice as long as the last one took, up to 3 s.
`TestASpareStepIsNoLongerForManyRulesThanForAFew` and `TestTicksThatAreNotAppliedComeNoFasterThanTheyCanBe` show the two.

The cost: with over four rules behind, and no idle time, frames get more of the cores and those rules less.
