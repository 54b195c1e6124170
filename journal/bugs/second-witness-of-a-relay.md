# Fixed: a count lost a witness when a late relay ruled out another

The manual admitted it, at 29ccf4dc. If several witnesses of one moment waited for a relay, only one was judged again. If the relay ruled that one out, the others were never reported, and the moment stayed `uncertain`.

A retrial now searches that time again, which delays such a witness by 5 s more. It does not if a change of rules has since ended a listed group's search. To queue every witness was the other way, but there may be exponentially many.

`TestAWitnessIsReportedThoughALateRelayRulesOutAnotherOfItsMoment` shows it.

The first fix searched all the time between the moments that one turn dismissed. A tester showed that 1,100 violations in between then came twice, since only 1,024 are marked. The retrial now publishes only for those moments, of which it keeps 65,536. `TestALateRelayRepeatsNoViolationBetweenItsMessages` shows it.

A witness is also left out if a chain of other intervals parts two of its own. Such a chain shows that it never happened, and the oracle requires every witness that did.
