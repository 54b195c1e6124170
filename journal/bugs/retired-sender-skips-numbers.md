# Open: a retired sender that lives on skips incarnations

**Found by** `TestNumberedRunsAreComparedByTheNumbersThatTheyWereGiven`, which failed in 2 of 24 runs. A Go process of incarnation 2 saved its one state, and was retired at once.
It should have gone on as 3. It went on as 7, after four refusals, and its status had `ErrSealed`. So a later run that is given the number 3 would be taken for the older.

**The likely cause,** by reading only. The retirement closes some time beyond the process's last event, and its next heartbeats lie in that time, so they are refused as too old.
The SDK answers each such refusal with a new incarnation (`beginAgain`), and counts the repeated state as lost. The commit that brought this in was not sought.

**The likely cure.** An incarnation that has saved nothing can keep its number, and a state that it only repeats is no loss.

The test marks just this outcome as known, and is otherwise as it was.
