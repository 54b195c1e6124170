# Offsets that said "unsynchronised" were ignored against a measured partner

An independent test of the clocks gave a distant client, 20 ms fast, a source of offsets that said so, or that it was not synchronised. Its partner was measured and
reported no offsets. True violations were `clear`.

`Agree` read an offset only if the partner had one too, or had no bounds at all. Now an offset that reaches past epsilon is skew unless measurements
confirm epsilon, or put the partner beside it. The summaries for `all` rules and large groups follow the same rule.

`TestAnOffsetThatReachesPastEpsilonCountsAgainstAPartnerWithNone` shows it. The cost: in a large group, such a member's pairs are each followed singly.
