# A new rule trusts skewed clocks that a running rule doubts (open in part)

**Found** while [skew was moved to the predicate](skew-kept-with-the-predicate.md). A rule that was running keeps the doubt, and so do its later versions. One that begins after a path has slowed can call the time `clear`.

| Case | Why the new rule misses it | Good clocks that leave the same events |
|---|---|---|
| Fixed: a is 5.8 ms fast. b's replies slow by 1 ms a second. | b's last fine range has its middle at 1.15 ms, which is within epsilon of a. Only that one was remembered. | b drifts towards a at 500 ppm, while both directions slow alike. |
| Open: b is 8 ms slow, and the nodes drift towards it. a's path has slowed. | a is near the cluster's time, so its last fine measurement is not looked up. A move towards that time is taken for a correction. | b is slewed right at 500 ppm, and a's directions trade delay. |

So no monitor can tell that the clocks are still skewed. But the skew was measured, nothing as strong has ended it, and `uncertain` is the safe answer.

**On real nodes,** with the first case in 12 pairs, the running rule had 192 s of `uncertain` and no `clear`. A new `pairs` rule and a new `all` rule over the same clocks were `clear` throughout.
`TestARuleThatBeginsLaterDoubtsWhatARunningOneDoes` has the second case, for three kinds of predicate.

## The first case

Each clock now also keeps where its narrowest fine measurements put it. A wider one moves that no further than it demands. Once the clock has blurred, either place may show skew.
That reads no history, so it holds on any shard and after expiry. The first try replaced the last fine middle with that place. It passed, but would have ended doubt that the middle gives, so both count.

## Options for the second, neither built

| Option | Cost |
|---|---|
| Look up the last fine measurement of every blurred clock | A large group must then raise all pairs of each such member. On a jittery network that is most of them, at every change of rules. |
| Sum each clock's quick moves, as a running pair does | It needs that look-up too, and helps only where the old events are kept. |
