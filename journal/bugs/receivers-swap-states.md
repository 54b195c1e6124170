# Two URLs of one host that changed together could swap their states

An independent test noted it. If one had been down, its successor could get the other's state, and never hear of the episodes that it was owed.

Nothing tells which URL replaces which, since any part may be the secret, and the order of flags may change. So each now gets the state with the most episodes: a receiver that is down has both those that are unannounced and those that are unresolved.
`TestTwoURLsThatChangeTogetherLoseNoEpisode` shows it.

That was not enough, as a tester showed. A violation resolved and began again while one receiver was down, so each state had one episode, under different IDs, and one never resolved.
Now those that the chosen state lacks are saved with it, and sent as `resolved`. `TestNewURLsResolveWhatEitherOldOneHadOpen` shows it.

**Cost.** A receiver may hear of an episode twice, or only of its end. The saved state has one more optional field, which a leader of an older release drops.
