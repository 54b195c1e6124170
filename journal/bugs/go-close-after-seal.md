# Go's Close dropped the last states after an earlier seal

An independent test of the clients had a program that never flushes lose a state to a seal, carry on, and close on a healthy cluster. `Close` returned
within milliseconds, with the last state unsaved and the stream open. `Flush` returned the old loss before it waited, and `Close` then abandoned the process.

`Flush` now waits first, and reports the loss afterwards. `TestCloseAfterALossSavesTheRestAndAlwaysTellsOfIt` shows it. `ErrSealed` comes one commit later than it did.
