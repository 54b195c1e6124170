# Open: `all` takes the dates' word for who was the first or last member

Under `all` over a pattern, a never satisfies the rule and closes at 100 ms. b always does, and closes at 98 ms. If b's clock is 3 ms behind, b was the whole group for 1 ms, which is a violation.
Both judges call it all `clear`, where it should be `possible`. The same goes for a group's first members, which are taken to begin together.

A separate simulator with a true clock found it in about 2% of its traces, nearly all of whose members begin and end within 1 ms of each other. Each miss that was read was shorter than epsilon. `TestTheLastMemberOfAGroupMayBeEither` shows it.

**Cause.** A witness needs every member that belongs at its label. It may leave out one that has just joined, but never takes in one that has just left.

**The price of a fix.** Most traces would begin and end with a `possible` violation, if any member satisfies the rule there. It has not been tried.
