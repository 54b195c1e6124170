# Members that come and go

## The problem

A pattern took in each process for good, from whenever its first frame happened to be saved.

- An `all` rule concluded from whoever had arrived. It gave `proven` that a healthy etcd had no leader, because the leader's events came 300 ms late.
- A member that closed cleanly was waited for, and then was a gap for ever. The rule was blind.
- Pairs of ended processes were never dropped. After 2,000 names new processes were refused, at 1.2 GB a node.

## `all` rules

| Option | Result |
|---|---|
| A new predicate for each set of members, as before | Verdicts now wait 5 s, so each new predicate would read 5 s of every member's events again. For 600 towers that start together that is 600 times 6M events. |
| Skip the short-lived sets of a crowd, as before | Under steady churn nothing would ever be judged. |
| **One search whose members change, and which changes its name** | Chosen. Its summaries of clocks and gaps are by time, so a member counts only while it is one. |

The wait is by the slowest member's own arrivals: time is judged once that member's events from then have been saved for 5 s. It is lifted when `size` members are known.
At first I lifted it only while `size` were members at the moment being judged. The first milliseconds of a group are always short of members, so every start then waited 5 s.

### A member that is late to an empty group

A member over 5 s late joins where the search stands. Where others were members, that loses nothing: a violation of them all is one of the others too.
But the search passes over time with no members, and a late member's violation there went unreported. That time is now kept as a past tenure, and searched when one turns up.

At first I published it under the rule's own name. If the member also outlived the vacancy, its later verdicts came first, and order raised a violation at 4.5 s to 7 s.
So it goes under `RULE/via/MEMBER`, without clear spans, which would resolve a later alert.

## Pairs

A pair ends when a side has sent its last event and the other has passed it by the rule's reach. A return starts a new pair. If the return is saved first, the old pair passes
over the absence. A silent member's pairs end as they do at a change of rules, so what it later says of the gap goes through the existing `RULE/via/P`.

A grace period before ending a pair would have spared the new one in most restarts. It would also have kept an alert open, and the late case would still have been needed.

## What the stories found

The stories in `arrivals_test.go` mix restarts, seals, changes of rules and expiry among four processes, and check each millisecond against the truth. My first version failed
11 of 60. It now holds on 24,000. The mistakes were:

| Mistake | Mended by |
|---|---|
| Only a process's latest stint was kept, so a change of rules lost the earlier ones | A list of stints, trimmed as history expires |
| A process that had ended, and was then given up on, became a gap | Leaving is asked about first |
| A version inserted ahead of a later one left a hole after that one | Insertion fills every hole in the chain |
| A change dated before a parked version left the running one under the old rules | Every change withdraws what would start after it |
| A stint that had wholly expired was taken for false, and the time for clear | It is a gap |
| The order of a predicate that came again was kept by one number for each process | One map from names to their newest `from`. Three patches went before it: per process, per partner, and per late return. |

Seed 23,160 gave a false `clear` on the released code too. A parked pair moved its cursor past history that had expired, and so never noticed the expiry.
