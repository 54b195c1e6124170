# A new rule trusts skewed clocks that a running rule doubts (open)

**Found** while [skew was moved to the predicate](skew-kept-with-the-predicate.md). A rule that was running keeps the doubt, and so do its later versions. One that begins after a path has slowed can call the time `clear`.

| Case | Why the new rule misses it | Good clocks that leave the same events |
|---|---|---|
| a is 5.8 ms fast. b's replies slow by 1 ms a second. | b's last fine range has its middle at 1.15 ms, which is within epsilon of a. Only that one is remembered. | b drifts towards a at 500 ppm, while both directions slow alike. |
| b is 8 ms slow, and the nodes drift towards it. a's path has slowed. | a is near the cluster's time, so its last fine measurement is not looked up. A move towards that time is taken for a correction. | b is slewed right at 500 ppm, and a's directions trade delay. |

So no monitor can tell that the clocks are still skewed. But the skew was measured, nothing as strong has ended it, and `uncertain` is the safe answer.

**On real nodes,** with the first case in 12 pairs, the running rule had 192 s of `uncertain` and no `clear`. A new `pairs` rule and a new `all` rule over the same clocks were `clear` throughout.
`TestARuleThatBeginsLaterDoubtsWhatARunningOneDoes` has both cases, for three kinds of predicate.

## Options, none built

| Option | Cost |
|---|---|
| Look up the last fine measurement of every blurred clock | A large group must then raise all pairs of each such member. On a jittery network that is most of them, at every change of rules. |
| Keep each clock's narrowest place, moved only as later ranges demand | It would mend the first case without reading history. The belief needs a new field, and a clock that truly drifts within its fine ranges is then misplaced by up to their width. |
| Sum each clock's quick moves, as a running pair does | With the first option, it would mend the second case where the old events are kept. |
