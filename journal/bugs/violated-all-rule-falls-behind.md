# Open: a violated `all` rule falls behind its members

**Found** by an independent test of the system's limits, in the sixth release and the fifth.

**How it shows.** 50 members change 1,500 times a second each, which nodes of one core hold. For 2 s they all satisfy the rule, while a field that it does not read changes. A second violation half a second later was saved in 0.4 s, and reported 50 to 59 s after that.

**Cause.** Each event makes a new witness of all the members, at about 300 µs. Only a group of over 64 folds (`counts/fold.go`): a count of 200 held such a storm. Senders are refused seconds later, when a minute of work is already saved.

**Not yet tried:** to fold a small group too, and to refuse by the work that is saved.

**Test.** `TestAViolatedAllRuleKeepsUpWithItsMembers` is expected to fail: 40 ms of events make 2,950 verdicts, and 350 ms of counted work.
