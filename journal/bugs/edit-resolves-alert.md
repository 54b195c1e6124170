# Fixed: an edit or a leaver resolved an alert whose violation stood

A tester found two bugs with one cause, on three real nodes. An `all` rule should keep its episode until a later group is `clear` or none is left.

- A violated `all` rule with `for` over a pattern was edited, and its condition still held. The alert resolved after the hold, and fired again once `for` had passed. With `size` this was a regression: in 29ccf4dc the alert stands.
- With `--alert-hold` under 5 s, a member left and the rest went on violating the rule. The alert resolved, and fired again 1 to 3 s later. 29ccf4dc does so too.

**Cause.** The change ends the group. Its successor publishes nothing until `for` has passed anew, or for the 5 s that it waits for members, and was in no list of the status meanwhile. `pollUndecided` took that for a rule with no group left, and let the hold run.

**Fix.** The status has `grouped_rules`, the `all` rules that have a group to judge, and the hold does not run for those.

That left 8 of 3,000 stories failing, for a second cause. Under `for`, a leaver's last instant is a `clear` span of one nanosecond, which alerting took for the violation's end. `explain` already knew better, and both now ask `past.Clears`.

**Tests.** `TestAShortHoldResolvesNoViolationThatTrulyGoesOn` runs a real judge against true time, and also requires the alert to resolve once no member is left. It failed for about 50 of 1,000 seeds, and passes 4,500. `TestStatusNamesARuleWhoseGroupHasNoVerdictYet` covers the nodes.
They replace two tests that were expected to fail, whose empty status was written by hand. That status rightly resolves an alert, so no fix could pass them.

**A regression.** A tester then found that the alert of a group of 70 never resolved while members came and went every 50 ms. Such brief, clear sets get no verdict, and the empty status had been all that ended the alert.
The status now also says when one was last clear. To publish the first of them would not do: an overtaken version's end, or expired verdicts, can leave the alert undecided after it. `TestAnAlertResolvesThoughItsLargeGroupNeverRests` shows it.

**Cost.** Two more fields in the status. While an earlier release answers for the rule's shard, the list lacks the rule.
