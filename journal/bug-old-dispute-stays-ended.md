# Open: a dispute that the third release wrongly ended stays ended

A tester showed it at 29ccf4dc, from a lead in [the first fix](bug-message-half-explained.md). A sender began 2 s fast, wrote to a partner that was 40 ms slow, and stepped right. ddd3f41 ended the doubt.
After the upgrade, 8 of 8 true violations lay in `clear` spans.

Its checkpoint has no trace of an ended dispute. A fix must search the kept events for early messages once, at the upgrade. That has not been tried.

`TestADisputeThatTheThirdReleaseWronglyEndedIsOpenedAgain` is expected to fail.
