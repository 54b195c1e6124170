# `check` gave no verdict for a count whose streams share no time

A tester found it, also in 29ccf4dc. An export of 0.2 s, between heartbeats, had one leader's stream stop before the other's began. `check` exited 0 over a violation that a backtest proves.

A listed count's spans begin with its last member, and end with the first that is cut off. Other rules get a final `gap` in that case, and counts were left out. Now a count that has had no verdict gets it too. `TestACountWhoseStreamsShareNoTimeIsAGap` shows it.

The first guess was that counts lack the look at a ragged end that other rules have. That was built, and dropped: its test showed that the judge already does it.
