# In mid-upgrade, one disk that refused writes stopped all verdicts

A tester of the operator's tools found it at 70e4bbc4. One node of three was upgraded, and writes failed on an old one. The other two were ready and saved events, but no violation came in 25 s.

**Cause.** A judge saves verdicts alone only if no other replica of its release serves. One that cannot write its log still serves, though it applies nothing and so seconds nothing.

**Fix.** Only a replica that is level with the log counts as a second, and such a one is preferred as leader and lender. The last release's nodes already say whether they are level.

**Cost.** In an upgrade, a second that is seconds behind no longer holds verdicts up, so those go unchecked, and `status` says so. The judge in charge decides, so the stall remains while that is 29ccf4dc's.

`TestVerdictsGoOnInAnUpgradeWhileOneDiskRefusesWrites` shows it.
