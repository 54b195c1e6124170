# Skew that only a stamp without a time shows can be `clear` (narrowed)

An independent test of the clocks found it on real processes. `b` is 500 ms slow, and nothing measures it. It receives one stamp of `a` that has no time, and that raises its HLC.

**Fixed: a rule that is dated before an expired receipt.** While nothing is decided, a new rule applies from the beginning. It was taken to have followed all chains since its date, even to receipts that had expired before it came.
It now counts as following them only after those. An `all` rule also looked back only if the event before its first was kept, and now does so wherever such a receipt is gone.
`TestARuleThatIsDatedBeforeAnExpiredReceiptDoubtsIt` failed without either change.

**What remains.**

| When | Cause |
|---|---|
| `a` restarts, and never saves the event that the stamp names. No expiry is needed. | A missing event casts doubt on every origin but its own process (`unheardLead`), which is right only for a stamp with a time. |
| On several shards, a rule comes while nothing is decided, and after the receipt has expired. Chains with such a stamp are missed too. | Not traced. Probably the copy comes after the rule, so the fix does not see its expired receipts. |
| On several shards, an `all` rule comes after the receipt has expired, and the named event is saved later still. It showed in two of three runs. | Not traced. By reading, `followExpired` never counts the late event itself as an origin. |

`TestAnUntimedMessageLeavesDoubtIfItsOwnEventIsLost` shows the first, as an expected failure. The others have no test.

**Attempts that were not kept.**

- With `unheardLead` counting the stamp's own process, the test still showed the fault. The summary does not keep whether a stamp had its time, so this could also doubt two good clocks, once a third had dragged the sender's HLC and the sender had crashed.
- With `followExpired` counting the late event as an origin, the third case did not show in one run. That proves little, and no test of the detector reproduced the case.
