# A relay is saved under another number than its stamp names (open)

Found by reading the SDK. A run that has saved nothing receives a stamp and gives out its own, and then has its number raised. The stamp keeps the old number,
and `Flush` returns nil. `Process.Stamp` marks a run as cited only once a state may have ended, so `renumber` renames a mere relay in silence.

`TestARelayIsNotSilentlySavedUnderAnotherNumber` shows that much. The false violation that may follow has not been reproduced. No fix was tried: beginning again
would tell the program, but the judge must also be shown to doubt the order that was lost.
