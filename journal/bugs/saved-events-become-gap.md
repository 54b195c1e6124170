# Saved events became a `gap`, and were never judged

**Found by** [a second reading of the tests](../measurements/tests-changed-at-the-switch.md) that changed with the judge. The contract says "Whatever is saved is judged", and allows only a refusal in its place.

The time was a `gap` or lost time, and its violations were not reported. None of it was `clear`. There were four causes. Two are mended, one is a limit, and the contract withdraws one.

## A copy that is ahead of its home: mended

A restore loses events at a home that a copy still has, and an HTTP sender uses their numbers again. The copy took nothing until the sender had passed its own last number. The old judge [had mended this](copy-ahead-waits.md), and the switch lost that.

| Option | Outcome |
|---|---|
| The home seals the incarnation once an importer reports it | What it saves before the report is still a `gap`. A sender that resends the same events, as the docs say that it may, would be refused. |
| The copy gives the lost events back to the home | The same race |
| The copy drops its old events, as if they had expired | A silent partner still needs them. Either its time is a `gap`, or it holds up all the process's other pairs. |
| **The copy keeps both, and sets the old ones aside** | Chosen. It waits for nothing. |

The home sends from its first event that is later than the copy's last, by label and by reading. No resend is both. The copy's old pages become a stream of their own, which no stamp names, and history finds them under seqs that are shifted by 2^56.
I first meant to rename the old stream in place. But other processes' pages in memory point at it while those that are decoded again look it up by name, so replicas would have differed.

`TestACopyThatIsFarAheadGoesOnOnceItsHomeHasLaterEvents` and `TestACopyJudgesEachRunOfEventsUnderTheSameNumbers` show it. The second judges three such runs against a silent partner, through restarts and expiry.
A sender that gives the *same* time another history is still judged there [by its first account](renumbered-after-restore.md), whose verdicts may be out.

## A fold across the seam: mended

A new judge's fold may end later than the last that the old one saved. The fold cited only its first or most certain violation, which is usually saved, so the rest was a `gap`.

To end folds at the seam needs its place, and a rehearsal folds before that is known. So a fold now keeps its last violation too, and the rest cites that. It borrows each from the pages and copies one for each visit, so a storm pays for no copy of every violation.
See `TestAFoldAcrossTheSeamGoesOnWithAViolationThatIsNotSaved`.

The fence keeps its `gap` for a rest in which no tried violation begins. That is the end of a stretch that folded for want of room, or violations that were passed over while the fold's last one waited for its proof. That one then has its own verdict just after.

## A copy from time that has expired: a limit

b's home acknowledges its events, and a's shard has already deleted a's of that time, as `--retain` or `--disk` demands.

| a, in the time that has expired | Needed if all that is saved is judged |
|---|---|
| Held b's channel | A violation |
| Held another | None |

What is kept is the same in both, so only a `gap` is true. See `TestACopyFromTimeThatHasExpiredHereIsLostTime`.

**A second reader upholds it,** with one correction. The case had said that a home could refuse only by asking every shard. It could be told in advance, as it is before rules are dropped. But the contract says "may be refused", and the home can still judge those events against its own members.
What matters is that the two were not saved at one time, so that P3 does not apply. That holds, since a shard expires nothing newer than when it last had all its copies, unless its disk is nearly full.

## Nested splits: withdrawn

"Archives of the nodes' folders from different moments may be refused, with the cause and nothing changed, as long as `trust-disk` still opens the newest." They [are refused](../decisions/archives-of-different-moments.md), and `TestARestoreAcrossNestedSplitsHidesNoViolation` gets past that only by `trust-disk`.

Those events were judged, and their verdicts published, before the archives were made. The second release's child dropped the verdicts that it had inherited, and the operator then gives up the only disks that had them. That is a loss of verdicts with all their replicas, and is published as lost time.
The events stay, and a backtest judges them. This reading has had no second reader.
