# A full disk budget that never cleared

## The problem

With `--disk 32MiB`, 600 towers, and another cluster at one node's address for 10 s, a cluster answered `disk_full` for good. At 200 changes a second each it did not happen. At 700 it did, and we
reopened that folder with a print in the expiry.

The guess had been that expiry waits for senders that it refuses. It waited for nobody: the list of laggards was empty. The history was held by postponed pairs, `RULE/via/C`, whose
relay C had been sealed. Their stamps named C's *next* incarnation, which had saved nothing, so they went on waiting for `max_silence`, an hour. And a sealed process was neither favoured nor given up on again.
The same folder showed a second fault: 1,798 of 1,800 predicates were in a `gap`. Whoever was waited for at all had been sealed, for a silence that was our own refusal.

Reading for other ways to stay full found two, and a test confirmed each:

- A stream that ends with over 2,048 events within a few epsilons was too long to copy forward, and nothing would ever shorten it.
- If all processes' last chunks together exceeded the budget, each expiry copied them forward and freed nothing.

## The design

Expiry asks one question when it is blocked: which predicates have yet to judge the time of the event that is in its way?

| Answer | What happens |
|---|---|
| Some wait for a process | That process is admitted before others, and sealed if it stays silent. If it is sealed already, the pairs postponed for it stay `uncertain`. |
| Some wait for nobody | The detector is behind. Expiry waits, and the refusals are the back pressure. |
| There are none | Waiting cannot help, so what is needed is copied forward whatever its size. |

This replaced two lists with different thresholds, one for sealing and one for admitting. A process could be on the first and not the second, and so be sealed for being refused.

What was copied forward counts, with the index, for at most half the budget. An exact count would need a number in each mark, and so a new format. The cap needs no state, and the log and the verdicts can always expire.
The price is a folder larger than `--disk`, in the one case where no smaller one would do.

The stuck folder, reopened with this code, was ready when first looked at, after 11 s.

## A copied process whose home is down

A full shard used to seal such a process after 5 s, and lost violations among events that its home had saved. With a bounded disk, one of three things must give:

| Option | Verdict |
|---|---|
| Seal, and resume the copy at the exact event in place of the next chunk | Saves up to 500 events. The partner's history has expired by then, so violations are still lost. |
| Keep the partner's events outside the budget | Unbounded. The home saves the process's backlog when it returns, so the whole outage is needed, and any process may be a relay. |
| Refuse until the home is back | Chosen. Nothing saved is lost, and senders are told. It clears by itself once the home has a quorum, which is also when P3's clock starts. |

Copies had never been refused, so the other homes' would have overrun the budget meanwhile. They now wait too. The few that would let history expire come by the existing question about silence.
If a pause lasts until a home expires what was not yet copied, that time is a `gap`.

## Processes that only older rules need

A shard copied a new process only if the newest rules named it. The test failed for all four kinds of group, not only for patterns as we had thought.

Adding the older rules to the copying sessions would have needed a session with every shard for good, restarted at each change of two different versions of the rules. Instead the shard asks each home once a second
for the names and patterns that its detector still owes a judgement, each with the time before which a process must have begun. A bookmark keeps that from rescanning the home's names. One copy is enough, as a
predicate that has begun asks for the rest. A shard that owes nothing asks nothing.

## Not explained

`TestTheDiskStaysWithinItsBudgetAndAWipedNodeCatchesUp` was reported to fail with `process "a" is sealed`. It passed 40 runs on one shared core, and four more loops on two cores ran for 400 s without a failure.
A trace shows that its expiry is never blocked, and cannot be: that takes 2,048 undecided events, and its budget holds about 1,500. So on this code the budget cannot seal "a". A client of another test on a reused port would
give that message, and can no longer; we found no such client.
