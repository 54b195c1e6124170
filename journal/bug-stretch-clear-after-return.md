# Open: part of a stretch is clear after a paused member resumes

A tester found it, and 29ccf4dc has it too. One member kept a count true through a long pause. Another held for 2 s within it, and those 2 s were `clear`.

By reading, the Tracker's `requeue` does not give a member that resumes the weight of the state that is now known to have lasted. The stretch then ends with the other's, and is short. No fix has been tried. `TestAStretchThatAPausedMemberKeptUpIsNotClear` shows it.
