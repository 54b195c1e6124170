# `explain` named no clock after a small step forward

A tester found it in Chromium, at 29ccf4dc. An unmeasured sender stepped 50 or 400 ms ahead. The span was `skew`, because of "evidence that is not shown here".

**Cause.** A step that small is not flagged on any event. The doubt comes from readings that lie after their own arrival, which `explain` looked for only at a flagged event.

**Fix.** It now names the clock with the greatest such lead.

Shown by `TestAClockThatStepsALittleAheadIsNamed`.
