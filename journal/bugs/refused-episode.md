# One episode that a receiver refused held up all others

An independent reading of the alerting found it. Unless the answer was 413, messages shrank only to 32 episodes, and always began with the same ones. A receiver that
refused anything with a certain episode in it got nothing more. And one 413 lowered the size of messages until the node restarted.

Messages now shrink to one episode after any failure, what has failed goes last, and an episode that has failed alone is sent only with others that have. It is never
given up, and `skewmon_alert_failing` shows it meanwhile. The limit from a 413 lapses after a minute. `TestAnEpisodeThatIsRefusedHoldsUpNoOther` and
`TestMessagesGrowAgainAfterOneWasTooLarge` show it.

The cost is a second or two more to catch up after a receiver's outage, and one refused message a minute in a long burst to a receiver with a limit.
