# Open: a moment is clear between two changes that seem to cross

Two processes match, and each sets its state again to one that still matches. `b` does so on hearing of `a`'s change, but its corrected time is the earlier.
Between those two times the sweep holds `a`'s old interval against `b`'s new one. The message sets those apart, so that time is `clear`, though the rule was broken throughout.

Every violating pair is still reported. The span is no longer than the error between the two corrected times, and an alert's hold outlasts it. ddd3f41 gives the same verdicts.

`test/blackbox` allows for such a span of 0.5 ms on measured clocks. It found one of 0.56 ms, among 679,000 true violations. A frame that an outage held up had bounds from -0.09 to 1.51 ms, around a true offset of 1.39.
The coarse frame after it kept that middle, and so was dated 0.68 ms late. The check was left as it is, and may report this again.

| Option | Why it is not built yet |
|---|---|
| Let the violation before it go on | A violation covers only up to its earliest end, so that time would have no verdict. Readers and checkers rely on that. |
| Date the next violation from the earlier change | A violation covers only from its latest start. |
| Never date a receipt before its sending | That removes the cause, but most stamps are saved without a time, so a label would depend on another process's events. |

`TestNoTimeIsClearWhileAPairMatchesThroughChangesThatSeemToCross` shows it with four changes.
