# An older `poll` took the names from its live replacement

A tester found it at 29ccf4dc. A poller that had been cut off since its start took any name, on the guess that the holder was an earlier run with a fast clock.

It now takes a name only from a holder that has ended, or that the cluster has known for longer than the poller has run. Otherwise it stops.
The cost is that it also stops for a younger holder that has crashed and is not yet sealed. Started again, it takes the name.

`TestWhatAPollerThatHasSavedNothingMakesOfARefusal` shows it.
