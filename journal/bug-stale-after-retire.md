# An old run takes the name from a live one that was just sealed (open)

Found by an independent reading of the SDK. `Process.claim` takes a holder whose stream has ended for one that has stopped, though a live run that was retired or
sealed is about to begin again. An older run that has saved nothing, and asks in between, takes the name, and the newer run gets `ErrSuperseded`.

`TestAnOlderRunLeavesTheNameToALiveOneThatWasJustSealed` shows it. No fix was tried: the refusal does not say whether the holder closed its stream itself, and a wait
after every seal would delay ordinary restarts.
