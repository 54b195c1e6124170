# Fixed: part of a stretch was clear after a paused member resumed

A tester found it, and 29ccf4dc has it too. One member kept a count true through a long pause. Another held for 2 s within it, and those 2 s were `clear`.

The Tracker gives no weight to a member with no next event. When the member resumed, it was taken up at the event in force only if that was a new one. A paused process has none, so its weight stayed 0, and the stretch ended with the other's. `group.resume` now restores the weight of a state that proves to have lasted.

The true-time test missed it because its stalled members went on making heartbeats. Some now freeze, and 3 of 2,000 seeds showed it. `TestAStretchThatAPausedMemberKeptUpIsNotClear` shows it too. The fix costs nothing.
