# Fixed: `all` took the dates' word for who was the first or last member

Under `all` over a pattern, a never satisfies the rule and closes at 100 ms. b always does, and closes at 98 ms. If b's clock is 3 ms behind, b was the whole group for 1 ms, which is a violation.
Both judges called it all `clear`, where it should be `possible`. The same went for a group's first members, which were taken to begin together.

A separate simulator with a true clock found it in about 2% of its traces, nearly all of whose members begin and end within 1 ms of each other. Each miss that was read was shorter than epsilon. `TestTheLastMemberOfAGroupMayBeEither` shows it.

**Cause.** A witness needed every member that belongs at its label. It could leave out one that had just joined, but never took in one that had just left.

**Fix.** Just before a member leaves, each other one is tested: may it have left before that member's spell ended, or joined after it began? That waits for the other's next event, which may be its last.
The first members may now be left out like any joiner. Both use the tests of a violation, so a message that orders the joinings or leavings refutes the witness.

| Option | Outcome |
|---|---|
| Take in a leaver where the last member leaves | The predicate of that label no longer names it, so the verdict could not cite it. |
| Every first member may have come later | Built. 25 text scenarios, `check`'s own test and any `rules test` over a pattern then began with a `possible`, since their authors start all members at 0. |
| **The same, unless the first members have one date, to the nanosecond** | Chosen, and likewise for the last. One scenario changed. |

**The price.** A real fleet that starts or stops within its clocks' uncertainty has a `possible` violation there, if any member satisfies the rule. In a group of over 64, one stands for all within the reach.

**What is assumed.** A group's first members that have the very same date began together. That can be false of logs with coarse timestamps, and a violation of part of them, shorter than epsilon, is then missed.

`truetime.Tight` plays such stories against true time. It missed 17 violations of `all` rules in 3,000 seeds before the fix.
