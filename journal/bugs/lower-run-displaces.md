# A lower run number took the name from a higher one

An independent test of the clients cut off run 2 for 6.5 s, and run 1, which had saved nothing, took it for dead. The wait of 4 s overrode the numbers.

A number given to `WithIncarnation` is now raised past a higher one only once that is sealed. `TestAHigherRunNumberKeepsItsNameThroughAPause` shows it.
So the successor of a run that was sealed twice and then crashed waits for that run's seal.
