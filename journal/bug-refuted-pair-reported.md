# A pair that a late event refutes is reported

**Found by** a tester of the fixes, at ccd68905. It is open.

**How it showed.** One state ended 8 ms before another began, as offsets of 1 ms showed. The heartbeat before had a wider offset, and the closing event was saved 8 s late.
The cluster reported a `possible` violation. Neither `check` on its export nor 29ccf4dc did.

**Cause.** After [a match's deadline](bug-violation-withheld.md), `seekProof` no longer waits for a closing event that may refute it.

**Test.** `TestALateClosingEventStillRefutesAPair`.

**Left to try.** Let a refutable match wait longer, which would also delay true violations whose sender goes quiet.
