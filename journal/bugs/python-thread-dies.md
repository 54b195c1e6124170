# One exception ended Python's delivery

**Found by** a tester, at 29ccf4dc.

**How it showed.** After `offsets` gave infinite bounds, `clock` raised, or a stamp had a list as its `hlc`, nothing was saved. `set` succeeded, and `trouble` was `None`.

**Cause.** The delivery thread makes heartbeats, which run the program's code and use its values, and it caught nothing.

**Fix.** An exception is `trouble`, and the thread tries again at the next heartbeat. That alone would leave a bad stamp failing for ever, so stamps and offsets are checked where they come in.

**Test.** `test_mishaps.py`.

**Cost.** `Stamp` refuses numbers that are not ints.
