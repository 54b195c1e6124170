# Open: new URLs resolve an episode whose violation stands

A tester found it, after b6bc7e31. Of two webhooks on one host, one is down while a violation ends and begins again. Both URLs then change. The standing episode is `resolved`, and the earlier one fires again, so two violations count as three. Something always fires.

**Cause.** `mergeStates` keeps the state with the most episodes, and on a tie the first. That may be the state of the receiver that was down.

**Left to try.** Prefer the newer episode on a tie. No fix was tried.

`TestNewURLsKeepTheEpisodeThatStands` is expected to fail.
