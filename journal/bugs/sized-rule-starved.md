# Changes that added `all` rules held up an untouched one

An independent test of the fixes changed the rules four to ten times a second on two shards, each time adding an unrelated `all` rule over a pattern. The outage of a rule with its full `size` came up to 24 s late.

Each such change took back the whole shard's word that its copies were up to date, and a word counted only if the rules had not changed while it was gathered.

With the [roll](member-just-cut-off.md), only a new search waits for the next word. A word that spans a change counts, once the homes have also been searched for what the older rules need.
The same run now reports the outage after 0.3 s. `TestOnlyANewRuleWaitsForTheAnswerThatFollowsIt` shows it.
