# Only one of several callers of Flush was told of a loss

An independent test of the clients had four threads each set a state and flush, through a cut that outlasted `max_silence`. Three were told that their
lost states were saved. The first caller to wake took the error, and the rest aimed at the new incarnation. Go was written the same way.

Losses are now counted, and every call that began before one has returned the error returns it too. The error waits until the new incarnation is saved, so
a caller that is a moment late is still among them. Python also remembers each thread's newest state, and tells that thread whenever it flushes.
A seal that loses only received stamps is now a loss as well. `TestEveryWaitingFlushIsToldOfALoss`, `TestFlushTellsOfALostRelay` and
`test_each_thread_is_told_that_its_state_was_lost` show it.

At first Go did not tell its callers apart, so a goroutine that began to flush only after another had been told still got nil. It now does as Python does: `Set` and `Receive`
note which goroutine has a stake in which unsaved event, and each that a seal costs something is told at its next `Flush`. `TestAGoroutineThatFlushesLateIsToldOfItsLoss`
and `TestOnlyAGoroutineThatLostSomethingIsToldLate` show it.

Two other ways were set aside. To fail every later call would leave a process that has recovered with no way to learn that anything is saved. To tell every goroutine
that is older than the loss needs a list of them, which stops the whole program.

A goroutine is known by the address of the runtime's record of it, which costs a few nanoseconds a call on amd64 and arm64. Elsewhere it is read from a stack trace, which
costs microseconds. The runtime reuses those records, so a new goroutine can get, once, the error of one that ended without flushing.
