# Stamps that a proxy had joined were refused

**Found by** a tester, at 29ccf4dc.

**How it showed.** Two `Skewmon-Stamp` lines got 200, and the same two in one line got 400.

**Cause.** `httpstamp` did not split at commas.

**Fix.** It does. A comma in a name is always percent-encoded. A test had listed the joined form as malformed, and now lists one with a bad second part.

**Test.** `TestStampsThatAProxyJoinedAreAllReceived`.

**Cost.** None.
