# A fast peer hid the violations of good clocks

`test/blackbox -seed 7102 -shards 3` found it, the first time that it held `check`'s new judge to true time. In two minutes with outages, 79,619 true violations on good clocks were only `skew`, and so were 30 moments of a count that offsets prove. The cluster had reported them. None lay in `clear` time, and no proof was false.

**How it shows.** A measured process hears from a peer that is 40 ms fast. Its pair with a process that is not measured is then `skew`, with no violations. In a count, the violation of two members that never heard from the peer is hidden too.

**Cause, by reading.** The contract says "With one sign, violations are still reported". `Agree` asks for two signs, but takes both from one fact: that one clock was dragged lately, and the other not.

**A wrong guess.** Much of the hidden time lay in outages, so late frames were taken for the second sign. The small story needs no outage.

**First fix.** A drag was skew only beside a clock with neither bounds nor a credible offset. On the same export all 30 proofs came back, but 39,478 violations were still hidden.

**Fix.** A drag shows that some clock is ahead, but not whose. Only a stamp's own `time` does. So a clock now names the last four senders whose stamps came over epsilon early in the last 10 s, and only their pairs have two signs. A clock to which four or more are early is taken to be the slow one, against any partner: with the oldest merely dropped, the oracle found violations under a message that showed skew. Otherwise every other pair reports its violations, and the rest of its time is `uncertain`.

| Weighed | Why not |
|---|---|
| No drag is ever skew | A message between the two that arrives before it was sent is the plainest evidence that there is. |
| Spare only a measured receiver | An unmeasured one cannot tell a fast peer from its own slowness either, and `possible` is true of both. |
| One word with a bit for each sender's hash | One pair in 64 would have its violations hidden by chance. |
| Name the sender of an untimed stamp that raised the HLC | It may only be passing a drag on. |

**Price.** Skew that only a chain shows has one sign, so its `possible` violations may never have happened. The oracle now asks only that such time is not `clear`, and seven text scenarios gained a `possible`. The contract says "no chain of messages is searched for skew".

**Test.** `TestAFastPeerHidesNoViolationOfGoodClocks`.
