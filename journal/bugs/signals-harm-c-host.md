# Signals can kill or corrupt a program that uses the C library

**Open.** Found by an independent test that followed public bug reports.

| The program | What happens | Cause |
|---|---|---|
| Blocks SIGRTMIN for `sigwait` | The signal kills it. | Go unblocks signal 34 on its own threads and on any caller's. |
| Has a handler without `SA_ONSTACK`, as all of Node's are | Memory is corrupted. | The handler runs on a goroutine's small stack, if the signal comes during a call. |
| Calls after removing the thread's signal stack, as Rust does while it drops thread-locals | It aborts. | Go adopts that stack at the first call, and its own SIGURG then finds none. |

The last two come from running Go on the caller's threads. **No fix has been tried.**

**Tests.** Three of `TestLibskewmon/hosts`, which do in C what Node and Rust do.
