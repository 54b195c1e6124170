# Loading or unloading the C library can fail

**Open.** Found by an independent test that followed public bug reports.

| What happens | Cause |
|---|---|
| A plug-in that holds `libskewmon.a` crashes its host when it is unloaded, as a Node add-on is when its worker ends. | Go's threads go on in code that is gone. Only the shared library is marked as never to be unloaded. |
| `dlopen` fails with "cannot allocate memory in static TLS block". | Go's thread-local data must be static, and so the error message's 1,024 bytes are too. glibc spares about 1,660 for all such libraries. |

**No fix has been tried.**

**Tests.** The last two of `TestLibskewmon/hosts`.
