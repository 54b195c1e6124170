# Alerts counted a violation twice across a failover

The full test run found it once: 6 proven violations of 5. After a first fix, a tester still got up to 13 too many for `all` rules in 15 failovers, and 17 for storms of pairs.

**Cause.** Both verdicts and the status added to the counts, and the status is ahead. A violation that it showed first was counted, and its member marked so that the verdict was passed over.
That was meant for verdicts that have expired. But one flag stood both for that and for "some member is followed by the status", which any large storm makes true. So every failover took that path.

**What failed.** The first fix saved the mark with the member. Members are dropped in four more ways: an `all` rule's at the clear span before the violation, and a storm's when it clears, leaves, or is saved as a fingerprint. Its test had one pair.

**Fix.**

- The two meanings have a flag each. After a mere failover only verdicts count, and those counts are saved with their cursor.
- Where verdicts may be missing, as for a new receiver, what the status shows is only noted. It is counted if no verdict of its predicate comes in 5 s.
- The mark for that last case belongs to the episode that has the count, and is saved with it, for up to 32,768 violations.

`TestAlertsCountEachTrueViolationOnceThroughFailovers` compares the receiver's counts with the violations that were played, with verdicts up to 15 s behind the status. 38 of its 40 seeds failed before.
A verdict would still count twice if it came only after the status had both opened and resolved its episode, while the shard was not stale.

**Cost.** Two optional fields in the saved state.
