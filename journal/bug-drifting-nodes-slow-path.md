# Drifting nodes leave a good clock in doubt once its path has slowed

This is open. The oracle found it in [its weathers](oracle-weather.md): all clocks are good and measured, most nodes' wall clocks lose 0.5 ms a second, and one sender's path becomes 40 ms slower.
From when the nodes have drifted by about epsilon, that sender's pairs are `uncertain`, and their violations are not reported.

By reading, the cause is this. The slow sender's belief keeps its last narrow range against the cluster's time, which wide measurements move only if they exclude it. Its partner's range follows the drift, so the two seem to part.

No fix was tried. The kept range should move with the measurements' `wall`, which it now does only for a jump of over a quarter of epsilon (`belief.relabel`).
`TestDriftingNodesLeaveNoDoubtOnAPathThatHasSlowed` is expected to fail.
