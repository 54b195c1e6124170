# Fixed: the marks of published witnesses lost some, and doubled others

A tester of the fixes found three faults of [the marks](retrial-guesses.md). 29ccf4dc had none of them.

| Seen | Cause |
|---|---|
| A bystander that closed or joined while cut off doubled each stretch of a count. | A mark had its group, and the retrial knew that time by other members. |
| A violation in a backlog was not reported again after a skew window. | It cited the same intervals. |
| One side of a change from a pattern to a list lost its violation. | Both sides had the same members. |

A mark now has no group. It has the time that its verdict covers, which grows while the witness stands. A late witness is a repeat if the same intervals are marked for any of its time, and a late stretch if any stretch of as much certainty covers its start. One that only takes over from another is also left out if it was cited for an earlier time.

| Tried | Result |
|---|---|
| Add the group to the hash | The first fault. The true-time test was eased to match, and so missed it. It is strict again, and failed 13 of 1,200 seeds before this fix. |
| Add a date too | It mended a group that forms twice, and left the first two faults. |
| Prolong a mark whenever verdicts are emitted | That also happens before a turn's own verdicts, so a mark ran over a gap, and lost a stretch in 11 of 2,400 seeds. |

The rule's own search may still cite what a retrial has just published, since an alert must stand on it.

## A standing witness came twice

The same tester's fuzz showed a count's witness twice with one date, under a short `--retain`. 29ccf4dc does that too. A standing witness is known by its tracks' indexes and its intervals' starts, and either could move:

- Forgetting any process renumbers the tracks. The witness now follows, as do the proofs that a count carries over a change of members.
- A start that is clipped moves as history expires. The interval's opening is now used. The true-time test found this one first, and it was wrongly taken for the tester's.

A witness whose member fell silent may also take over again from the one that relieved it. That repeat keeps the timeline whole, but had the first's date, in 5 of 100,000 seeds. It is now dated where it takes over.

See `count_returns_test.go` and `TestAGroupsVerdictsAgreeWithTrueTime`.
