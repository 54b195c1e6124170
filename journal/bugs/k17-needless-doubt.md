# Good clocks that stay in doubt, or lose their proofs

The docs listed these, and an independent test of the clocks showed the first two on real nodes. For those, no monitor could do better. The third is fixed.

## All nodes' clocks freeze

The nodes' clocks stop for 2 s, and stay 2 s slow. Two senders that nothing measures are `uncertain` from then on, and 20 of 20 true violations are hidden.

| | Run 1 | Run 2 |
|---|---|---|
| The nodes | Their clocks stand still for 2 s, while they go on saving. | Their clocks are right. |
| The senders | They are right. | Both clocks race 2 s ahead, and the frames of that moment arrive together. |
| What is saved | Readings rise by 2 s at one time of arrival, and then stay 2 s ahead of it. | The same |

In run 2 each clock has leapt ahead of the cluster's time. That is a step, and nothing may be called `clear` on the strength of it. So run 1 cannot be `clear` either.
Measured senders are not affected, and the doubt ends once the nodes are set right.

## The honest end of a contradicted offset

A message from `z` reaches `b` 3 ms before it left, by both their offsets. From then on `b`'s true offsets prove nothing, and its short overlaps with `a` are `possible`.

| | Run 1 | Run 2 |
|---|---|---|
| `z` | It is 4 ms fast, and says that it is right. Its frames take 4 ms longer. | It is right, as is the cluster. |
| `b` | It is right. | It is 4 ms slow, and says that it is right. Its frames take 4 ms less. |
| An overlap of 2 ms with `a`, by the offsets | It happened. | `b` opened 4 ms later than it says, so it did not. |

The readings, offsets and arrivals are the same, as long as frames take over 4 ms. A proof in run 1 would be a false one in run 2. No later message clears `b`, since it may only have been slow.
The violations are still reported, and measuring `b` gives it proofs again.

## A clock that slews away and back, and then closes

The oracle found this in `slews-slow`, seed 23341. The clock was measured 3 ms fast. Its later measurements were a little wider and just overlapped that one, so the belief stayed where it was.
The last frame then reached over epsilon below the belief, which looked like a freeze that nothing could disprove.

A freeze widens a frame's range by its length, so `writer.frozen` now counts no more than the range has widened. Comparing with the previous frame would not do, since that may itself have been held up.
`TestAClockThatSlewsBackJustBeforeItClosesHasNotFrozen` shows it, and `TestDoubtEndsForAClockThatSlewedBackBeforeItsLastFrame` replays the seed.

## What an independent check added

The two runs for the honest end need frames of over 4 ms, so they do not fit a run over loopback. Two that do: either z is wrong, or the cluster and b are 4 ms slow, z is right,
and a's frames take 4 ms longer. A node whose clock stands still could notice that it does, but not for how long. Both conclusions stand.
