# No verdict covered the time for which a closing clock had been frozen

This was a known fault, and an independent test of the clocks showed it on real nodes. A clock stood still for 0.3 s, clashed with its partner, and closed. The last `uncertain`
span ended where the clock had stopped.

A clock that falls behind keeps early labels, since later events make up the time. After the last there are none. Its label is now the latest that its
bounds and its arrival allow (`writer.latestEnd`). For a clock that nothing measures, the arrival is first moved by its best lead, so an old trace or a wrong node dates nothing.

`TestDoubtLastsToTheCloseOfAFrozenClock` shows it. The cost: a good clock that is doubted for a slow last frame is doubted for that frame's trip too.
