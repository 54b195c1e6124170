# The open evidence of a `for` violation never showed its end

A tester found it in Chromium, at 29ccf4dc. The dialog said "No verdict has ended it yet" for good, while a reload gave the end.

**Cause.** It was fetched again only while a cited interval was open. A stretch cites only its first states, which may close long before it does.

**Fix.** The dialog now asks again for as long as the course is only a lower bound. That costs one request every 2 s for an end that stays unknown.

Shown by `TestPageEvidenceFollowsAStretchPastItsFirstStates`.
