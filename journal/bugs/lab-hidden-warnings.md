# The live lab did not warn of a slow machine

**Found by** a tester, at 29ccf4dc.

**How it showed.** Any pause or delay fault turned off the warning that messages were slow. A crash of 1 ms left 35 to 70 ms unclear, with no warning.

**Cause.** The time that faults add to a message was not known, so the warning gave up. Nothing compared an outage with its plan, and lost reports passed for downtime.

**Fix.** A message's time leaves out its wait for a paused tower, and the warning takes off what delay faults added. The answer also warns if outages took over half as long again as planned.

**Test.** `TestFaultsNeitherHideNorPassForSlowMessages` and `TestOutagesThatOverranAreWarnedOf` in `internal/lab/report`.
