# Two URLs of one host that changed together could swap their states

An independent test noted it. If one had been down, its successor could get the other's state, and never hear of the episodes that it was owed.

Nothing tells which URL replaces which, since any part may be the secret, and the order of flags may change. So each now gets the state with the most episodes: a receiver that is down has both those that are unannounced and those that are unresolved.
`TestTwoURLsThatChangeTogetherLoseNoEpisode` shows it.

**Cost.** The other receiver may hear of an episode twice. If each of two refuses different episodes for their content, those of only one are kept.
