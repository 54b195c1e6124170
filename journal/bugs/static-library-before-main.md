# The static C library hangs in a constructor, and undoes its signal mask

**Open.** Found by two independent tests, of clients and from public bug reports.

**How it shows.** With `libskewmon.a`, a call from a C++ global's constructor hangs before `main`, and SIGTERM does not end it. A signal that a constructor blocks is unblocked again, so SIGTERM kills a program that meant to take it with `sigwait`. The shared library has neither fault.

**Cause.** The program's constructors run after `before_go` in `clients/c/skewmon.c`, which blocks every signal, and before Go's, which starts the runtime. `after_go` then puts the first mask back.

**No fix has been tried.** Starting the runtime at the first call would end both.

**Tests.** The first two of `TestLibskewmon/hosts`.
