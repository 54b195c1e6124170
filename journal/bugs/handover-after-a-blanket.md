# After a blanket, a proven handover was called clear

A tester found it, within an hour of [the fix](crashes-in-a-group.md) that made it. No release has it.

Ten of 300 members took locks while their clocks were 40 ms out. Six seconds after those were mended, each successor overlapped by 1 ms, which a message proved. One violation of the ten was reported.

**Cause.** The pair was raised just past the holder's end. It moved its floor only within the interval in force, so it refused the torn one that had just closed. The same mistake had been mended in two other places that day, beside this new code.

**Fix.** All four places now use `floorAtStart`. `TestAHandoverIsProvenAfterABlanketHasLifted` shows it, and the tester's run gives ten proofs. Three versions of the test passed without the fix, since the rig spreads no blanket unless it is told to.

**Cost.** A short look back as such a pair is raised.

**A lead, not traced.** In one of the tester's seeded runs, the cluster lacked a `possible` violation at a blanket's very end, which `check` found. That seed passed once after this fix.
