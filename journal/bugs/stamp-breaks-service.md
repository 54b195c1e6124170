# One stamp broke all later calls of a service

**Found by** a tester, at 29ccf4dc.

**How it showed.** After a stamp at the top of the range, a Go service's own stamps were refused by the next service, and Python's `stamp()` raised.

**Cause.** A receiver's HLC must exceed what it has received, so no fixed limit on stamps can hold for its own. Python's counter also never carried.

**Fix.** Readers accept the format's whole range. `Receive` lowers an HLC from the last 18 minutes of that, in 2116, so there is always room. The saved stamp then contradicts its event, and is not relied on. Python's counter carries as Go's does. A lower limit would only have moved the bug, and ignoring the stamp would hide a message.

**Test.** `TestNoStampSpoilsItsReceiversOwn` and `test_no_stamp_spoils_its_receivers_own`.

**Cost.** One comparison in `Receive`. The stamps of a process that was driven past the limit prove no order until it restarts.
