# A hung chronyc went on vouching

**Found by** a tester of the clients, at 70e4bbc4.

**How it showed.** With a wrapper for `chronyc` whose child hung, the Go SDK gave its last bounds for ever, and all was `clear`.

**Cause.** `CombinedOutput` waits for the pipe, which the child kept open past the timeout. A reading only widened by 50 ppm as it aged, in Python too.

**Fix.** A reading is void after 6 s in both clients, whatever its source does. The command also has a `WaitDelay`, so that readings resume.

**Test.** `TestASourceOfOffsetsThatHangsVouchesNoLonger`, and its like in `test_mishaps.py`.

**Cost.** After a pause of over 6 s, a process has no bounds from chrony until its next reading, at most a second later.
