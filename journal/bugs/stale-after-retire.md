# An old run took the name from a live one that was just sealed

An independent reading of the SDK found it. Both clients took a holder whose stream had ended for one that had stopped, though a live run that was retired or
sealed for silence is about to begin again. An older run that had saved nothing, and asked in between, took the name, and the newer run got `ErrSuperseded`.

A refusal now says whether the holder ended its stream itself, which the node reads from its last event. If it did not, it is watched like any other holder.
An ordinary restart does not wait, since its number is higher or the holder had saved before it began. `TestAnOlderRunLeavesTheNameToALiveOneThatWasJustSealed`,
its like in Python, and `TestARefusalSaysWhetherTheHolderEndedByItself` show it.

The cost falls on a program whose `WithIncarnation` goes back below that of a run which crashed: it now waits a minute after that run is sealed.
