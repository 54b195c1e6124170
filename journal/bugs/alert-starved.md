# An alert that failed once was never sent again

An independent test of the alerts found it, in the fix for [a refused episode](refused-episode.md). The receiver answered one message with 503. It then took 53 others in a minute,
and never got the first. An episode that had failed went last, and only with its like, so it waited for a second in which nothing else was due.

Episodes that have failed now take turns with the rest, and their messages have a size of their own. So a refused one is found by halving, whatever else succeeds meanwhile,
and does not shrink the messages that carry news. `TestAnEpisodeThatFailedIsSentAgainAmongSteadyNews` shows it.

While a receiver refuses some episode, news gets every second message.
