# An older run took the name from its live replacement

Two independent tests started a program while it was cut off, started its replacement, and healed the network. The old run, which had saved nothing, raised
its incarnation above the new one's and exited, and the replacement was superseded for good. Both clients took any refusal before the first
acknowledgement for the sign of an earlier run with a later clock.

Numbers cannot tell the two cases apart, but durations can. The refusal now says since when the holder has been running, by the arrival of its oldest kept
frame, and whether it has ended. The client compares that with its own age on the steady clock, taken when the answer arrives, so any delay errs towards
leaving the name alone. It takes over at once from a holder that is older or has ended. Otherwise it watches the holder's position in further refusals:
it gives way if that moves, and takes over if it stands still for 4 s. A holder whose number fits a start after the client's gets a minute, since it may only be idle or cut off.

To let the node decide was set aside, since a frame that was held up on its way makes its sender look younger than it is. So was dating a run by its
first event, which may come long after its start. `TestAnOlderRunThatHasSavedNothingLeavesTheNameToALiveOne`, `TestARunOnAnEarlierClockTakesOverFromOneThatHasStopped`
and their likes in Python show it.

The SDK's protocol went to version 7, and nodes still serve 6. A restart on an earlier clock waits 4 s if the dead run's first event arrived only after the restart.
A newer run that saves nothing for a minute is taken for dead. Programs built with the previous clients decide as before.
