# Skew that only a stamp without a time shows can be `clear` (fixed)

An independent test of the clocks found it on real processes. `b` is 500 ms slow, and nothing measures it. It receives one stamp of `a` that has no time, and that raises its HLC.

**Fixed: a rule that is dated before an expired receipt.** While nothing is decided, a new rule applies from the beginning. It was taken to have followed all chains since its date, even to receipts that had expired before it came.
It now counts as following them only after those. An `all` rule also looked back only if the event before its first was kept, and now does so wherever such a receipt is gone.
`TestARuleThatIsDatedBeforeAnExpiredReceiptDoubtsIt` failed without either change.

**What that left.**

| When | Cause |
|---|---|
| `a` restarts, and never saves the event that the stamp names. No expiry is needed. | A missing event casts doubt on every origin but its own process (`unheardLead`), which is right only for a stamp with a time. |
| On several shards, a rule comes while nothing is decided, and after the receipt has expired. Chains with such a stamp are missed too. | Not traced. Probably the copy comes after the rule, so the fix does not see its expired receipts. |
| On several shards, an `all` rule comes after the receipt has expired, and the named event is saved later still. It showed in two of three runs. | Not traced. By reading, `followExpired` never counts the late event itself as an origin. |

`TestAnUntimedMessageLeavesDoubtIfItsOwnEventIsLost` showed the first. The others had no test.

**Attempts that were not kept.**

- With `unheardLead` counting the stamp's own process, the test still showed the fault. The summary does not keep whether a stamp had its time, so this could also doubt two good clocks, once a third had dragged the sender's HLC and the sender had crashed.
- With `followExpired` counting the late event as an origin, the third case did not show in one run. That proves little, and no test of the detector reproduced the case.

## The fix

**Stamps need their times.** The contract lists `time` and `hlc` in every stamp, and no client of ours posts one without them. They are now refused over HTTP and in files.
Exports must still hold such stamps, since the Go SDK omits the times of messages that it has found not to be early. A new mark on all of them would have refused every export that users already have.
So a line with `measured` or `arrived` may have them, and only the first release's events, which have neither, get the mark `"untimed":true`.

Refusing them was not enough. Old data has such stamps, and the SDK checks only the last hop of a chain. The guess in the table above was also a third of the truth:

| Cause | Fix |
|---|---|
| The sender's last saved event stood in for the lost one, and began a dispute. The very same stamp then *answered* it, because it was later and had no time. That is why the first attempt changed nothing. | A stamp with no time is an answer only if the SDK checked it, the HLC bounds it, or its event is saved. |
| With no event to stand in, the search began at the sender's next run, whose HLC ruled the receipt out. | It begins with the run before. |
| A missing event cast no doubt on its own process. | It does if its stamp had no time, and the SDK did not check it. |
| On several shards, a rule counted as having followed all receipts since its date, even those that its shard never had. | An inherited span of receipts that reaches past the shard's own copy counts as untraced, whatever the rule's date. |

`TestAnUntimedMessageCountsWhoseReceiptWasNotCopied` plays the second and third cases between two stores. It failed in all three variants where nothing was decided, including those in which the named event is saved last.
With a later date it passed before the fix too. So the third case was probably the second, and `followExpired` is unchanged.

**Cost.** Two good clocks can be doubted if a third has dragged the HLCs, and one of them crashes without saving the start of a chain whose stamp has no time. A fine measurement or a later message ends that.

## An independent test

On three real nodes with three shards, a pair rule and an `all` rule were added after the receipts had expired. The receiver was 500 ms slow.
All 18 predicates were `uncertain` whose message came directly from the SDK, or named an event that was late or lost. The late event under an `all` rule is thus confirmed. Stamps without times got 400.

A chain through an SDK relay was not: 5 of 8 `all` rules were `clear`, and 4 of 8 in the third release.

**Cause.** The origin's copy began with a stand-in, since its start had expired. The doubt over unsearched receipts took that for the event at which the chain may have begun.
A stand-in has no HLC, so the origin seemed to give no stamps. The pairs escaped only because each was judged at its origin's home.
The first guess was that a group begins to listen before its copies arrive. Logging each look back showed that it did look, and found nothing.

**Fix.** The first real event takes the stand-in's place. None of 16 is now `clear`, and all 16 are with a right receiver. `TestAChainCountsThatIsOlderThanTheCopiesOfBothItsEnds` failed for both kinds of rule.
