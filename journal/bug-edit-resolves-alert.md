# An edit or a leaver resolves an alert whose violation stands

A tester found two bugs with one cause, on three real nodes. An `all` rule should keep its episode until a later group is `clear` or none is left.

- `edit-resolves-alert`: a violated `all` rule with `for` over a pattern is edited, and its condition still holds. The alert resolves after the hold, and fires again once `for` has passed. With `size` this is a regression: in 29ccf4dc the alert stands. Listed groups and counts keep their alerts.
- `leaver-resolves-alert`: with `--alert-hold` under 5 s, a member leaves and the rest go on violating the rule. The alert resolves, and fires again 1 to 3 s later. 29ccf4dc does so too.

**Cause.** The change ends the group. Its successor publishes nothing until `for` has passed anew, or for the 5 s that it waits for members, and is in no list of the status meanwhile. `pollUndecided` takes that for a rule with no group left, and lets the hold run.

**Open.** No fix was tried.

**Tests.** `TestAnAlertStandsWhileItsEditedRuleWaitsOutItsFor` and `TestAnAlertWithAShortHoldStandsWhileTheNextGroupForms` are expected to fail. They run no judge: the group's end and the empty status are written by hand. A fix that shows the successor in the status must show it in theirs too, since an empty status rightly resolves the alert of a rule with no group.
