# A pair's last violations could be dated in the clear span of the `all` rule that replaces it

Fixed. `TestAPairThatComesAgainOrChangesItsKindJudgesNoTimeTwice` plays seeds 20768 and 26022 of the members' stories, the only two of 30,000 with [holds](held-without-shard-0.md) that showed it.

A change turns a rule over `pairs` into an `all` rule of the same name, over a pattern that has two members. Both versions then publish under one rule and the same two processes.
A member that was given up on returns during the hold, so the pair still has earlier time to judge when the change comes.

By design the search does not wait for the pair (`installation.take`). It publishes `clear` first. The pair's violation was then moved up to that span's start, to keep the order.
In seed 20768 it happened at 36 ms, and was dated 46 ms. Its intervals were right, and so was the `clear` span. Only `from` was wrong, and the audit was right to object.

With a hold that only stops judging, as ddd3f41's did, these two seeds pass, and so may be new. That is not certain, since holds that exempt rules change each story's course, and the old hold failed 1,067 stories earlier, by applying the change late.

## The fix

`keepInOrder` publishes a violation that is behind under `RULE/via/MEMBER`, with its own date. It did so from 2 ns for an `all` rule, but moved a pair's by up to four epsilons, as a pair's own order may after a restart.
That is safe only where the time passed is the pair's own gap. Here it is another version's, and may be clear. Both kinds now have the one limit.

To have the judge refuse the change, [as a cluster does](owner-changes.md), was considered. But ddd3f41 accepts it, so an upgrade can bring a checkpoint with both versions running, and nothing could be deleted.
