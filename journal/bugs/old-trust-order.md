# A used-up `trust-disk` came back, and acknowledged events left every disk

**Found by** a tester, at 29ccf4dc. A node was once started after `trust-disk`, harmlessly. Later it saved 300 events with one peer, a bit flipped in its old log, and that peer was killed.
It cut its log, and went on with the lagging third replica.

**Cause.** Damage renewed the trust, if it lay in an entry that had been on the disk at the start. That had a reason: a start does not read the full segments, so the damage that the operator meant to get past
showed only after the order had been used. The node also read the order for its whole run, to change rules without a shard, and to go on saving after it had learnt that it ran apart.

**Fix.** A replica that stops for damage writes the entry's index in its `meta` file, and the next start reads that entry first. So nothing needs renewing. Every use of the order lapses 5 minutes after the start.
`TestAnOrderThatIsUsedUpDoesNotCoverLaterDamage` and `TestAnOldOrderDoesNotKeepANodeRunningApartFromItsCluster` show it.

| Rejected | Why |
|---|---|
| Only delete the renewal | Each trusted start would use the order up before it met the damage, and ask for it again. |
| Read the whole log at a trusted start | That adds gigabytes of reading to an outage. |
| Delete the bad segment's index, so that a start scans it | A bad header would then hide the rest of the log, which [mending](trust-cuts-log-for-nothing.md) needs. |

**Cost.** `meta` has one more number, in what was padding, so older releases read it. A change of rules without a lost shard must follow the trusted start within 5 minutes.
