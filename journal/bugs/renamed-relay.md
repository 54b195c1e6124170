# A handover through a run whose number was raised was a violation

An independent test of the clients had one process step down and tell a relay that had saved nothing, which told the successor and then had its number raised. The relay's stamp kept the
old number, under which an earlier run had saved another event. The handover was reported as a `possible` violation, and every call returned nil.

The judge compares a stamp with the event that it names, but it spared itself that for measured receivers, whose stamps the clients copy. So it followed the earlier run, found
no chain, and took the two states for concurrent. It now compares every whole stamp that may matter, and a run that has saved nothing always gives whole ones. The pair is
`uncertain` with reason `relay`. `TestAHandoverThroughARenumberedRelayIsNoViolation` shows it.

Both clients also tell the program that the order was lost, and keep the run's events. `TestARelayIsNotSilentlySavedUnderAnotherNumber` and its like in Python show that.
To begin again, as a run does whose own state a stamp has ended, would have lost states and told the judge nothing.

The cost is one more event read for each whole stamp that a causal search follows.
