# A short freeze on a slow network was judged before it was measured

The docs listed this as a trade for delay. A clock that is 3 ms slow freezes for 4 ms, and is then skewed. Its frames look only held up until it has heard from a node again.
On a network that had proved slow, a frame waited for that measurement only if it reached a whole epsilon below the usual range. So one round trip was `clear` though the clock was wrong.

A frame now waits if it reaches a tenth of epsilon below, the least move for which a later measurement is counted back. `TestAFreezeOfUnderEpsilonIsCaughtOnASlowNetwork` shows it.
Two older tests required that such frames do not wait. They now require that of frames which came as quickly as the quickest.

**Cost.** On a network with jitter, most frames wait a round trip. With `bench --network` and 40 towers on a busy machine, the median delay rose from 47 to 83 ms, and p99 from 113 to 169 ms, in one run each. No time was `uncertain`.
