# Open: time that the third release wrongly called clear is not corrected

A tester traced it at 29ccf4dc, from [the ninth check](ninth-check.md)'s fault H. Between two changes that a message orders against their times, ddd3f41 published `clear`. `check` on an export now says `skew`.

A published verdict is never retracted, so only a late `uncertain` span could correct it, and that needs the kept history to be judged again at the upgrade. That has not been tried.

`TestSkewThatTheThirdReleaseCalledClearIsCorrected` is expected to fail.
