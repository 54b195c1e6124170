# A pair's last violations can be dated in the clear span of the `all` rule that replaces it

Open. `TestAPairThatBecomesAnAllRuleDatesNoViolationInAClearSpan` plays seeds 20768 and 26022 of the members' stories, the only two of 30,000 with [holds](bug-held-without-shard-0.md) that show it.

A change turns a rule over `pairs` into an `all` rule of the same name, over a pattern that has two members. Both versions then publish under one rule and the same two processes.
A member that was given up on returns during the hold, so the pair still has earlier time to judge when the change comes.

By design the search does not wait for the pair (`installation.take`). It publishes `clear` first. The pair's violation is then moved up to that span's start, to keep the order.
In seed 20768 it happened at 36 ms, and is dated 46 ms. Its intervals are right, and so is the `clear` span. Only `from` is wrong, and the audit is right to object.

Giving the new rule another name keeps the two apart.

With a hold that only stops judging, as ddd3f41's did, these two seeds pass, and so may be new. That is not certain, since holds that exempt rules change each story's course, and the old hold failed 1,067 stories earlier, by applying the change late.

A cluster [refuses a change to or from `over: all`](bug-owner-changes.md) under one name, so no user reaches this today. The stories drive the judge directly.
