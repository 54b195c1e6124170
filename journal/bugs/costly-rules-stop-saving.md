# Open: many costly rules stop a shard's saving

**Found** by an independent test of teams and clients, in the sixth release.

**How it shows.** A team applies 200 rules with a regular expression, each within the limit of cost, and its two processes change once a second. Another team's events were not saved in 40 s, at most one node was ready, and the admin could not remove the rules.
40 such rules at ten changes a second did the same. One run of the fifth release reported after 23 s.

**Cause.** Each rule earns a twentieth of the log's time (`core/budget.go`), and a step waits for them all. So over 20 busy rules outrun the log. Nothing bounds a set, or all rules together.

**Not yet tried:** one budget, which the rules that are behind share.

**Test.** `TestAllRulesTogetherLeaveTheLogSomeTime` is expected to fail: with 40 rules, a second of the log takes 2.2 s of counted work.
