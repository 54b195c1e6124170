# Only one of several callers of Flush was told of a loss

An independent test of the clients had four threads each set a state and flush, through a cut that outlasted `max_silence`. Three were told that their
lost states were saved. The first caller to wake took the error, and the rest aimed at the new incarnation. Go was written the same way.

Losses are now counted, and every call that began before one has returned the error returns it too. The error waits until the new incarnation is saved, so
a caller that is a moment late is still among them. Python also remembers each thread's newest state, and tells that thread whenever it flushes.
A seal that loses only received stamps is now a loss as well. `TestEveryWaitingFlushIsToldOfALoss`, `TestFlushTellsOfALostRelay` and
`test_each_thread_is_told_that_its_state_was_lost` show it.

Go cannot tell its callers apart. A goroutine that begins to flush only after another has been told still gets nil. To fail every later call would leave
a process that has recovered with no way to learn that anything is saved. `TestAGoroutineThatFlushesLateIsToldOfItsLoss` shows what is left.
