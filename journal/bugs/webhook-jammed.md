# One burst jammed a webhook for good

An independent test of the clients found it. Behind nginx's limit of 1 MiB, 3,000 episodes got 413 at every try, and no later alert arrived.

A message carried all that was due, and an episode cannot resolve before it is heard.

A message now has at most 1,000 episodes, and half as many after a failure. New violations go first, and then whatever has waited longest. Past 3,000 open episodes, more go into storms, so that the saved state does not outgrow an entry of the log either.

`TestABurstReachesAReceiverThatLimitsItsBodies` shows it. A large burst takes a second for each message.
