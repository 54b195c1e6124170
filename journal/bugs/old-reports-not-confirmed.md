# Three older reports that no longer show

All three were in the project's own record, with no test. Each was tried again, and now has one that passes.

**A process that appears while a change is pending** was said to be judged only from that change on. It is judged at once under each kind of rule: `TestAProcessThatAppearsWhileAChangeIsPendingIsJudgedAtOnce`.

**Two violations stayed `uncertain` though their relays were saved,** in one run of `verify` between machines, which was not repeated. Two causes would fit. A search no longer gives up, as
`TestALongWalkThroughALateRelayEndsInItsViolation` shows. A pair no longer [waits behind another's dead relay](relay-behind-relay.md). Which of them it was, if either, is not known.

**A full `pairs` rule might stay full for good,** if its members kept falling into doubt. In 150 random stories of 40 to 99 members, with room for 10 to 409 pairs, it always resumed, within about 80 s of the last doubt.
A violation of two sound members meanwhile was up to 29 s late. That is no proof. `TestAFullRuleResumesThoughItsMembersKeptFallingIntoDoubt` plays six smaller stories.
