# `check` passed a lock that was taken just after its holder's log stopped

**Found by** an independent test of the offline tools.

**How it showed.** A holder's log stopped with no release, another process took the lock 300 ms later, and `check` exited 0.

**Cause.** A stream could stop up to 1 s early, as when a file is cut, whatever happened in that second.

**Fix.** The rest is a `gap` if another process enters a state that the stopped one's last would match. For an `all` rule, every member's newest state must satisfy it at
once. Final states are filed by class, so a large group's pairs are not all tried. A cut file in which nothing could match still passes.

A relative was mended with it: two members that missed each other by under epsilon gave a violation, and then the error that no two had lived at the same time.

**Test.** `TestAShortTailThatMayHideAViolationIsUncertain` and `TestMembersThatMissEachOtherByUnderEpsilonArePaired` in `internal/judge/check`.

**Cost.** Up to 1 s of each stream is read again. Such a trace now exits 3.
