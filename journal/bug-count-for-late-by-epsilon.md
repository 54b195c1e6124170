# Open: a count's stretch is four epsilons late

A tester found it, and 29ccf4dc has it too. Under `epsilon: 3s`, a count with `for` was reported 12.2 s after its length. Other kinds of rule took 0.6 s.

**Cause.** The sweep stays four epsilons behind, to see whether another member has stood in for one that stops. [The limit on the wait for a proof](bug-long-for-is-late.md) goes by the sweep, so the two waits add up.

**Left to try.** Stay behind only from an event that takes weight away. No fix was tried.

`TestACountsStretchIsOnTimeUnderAWideEpsilon` is expected to fail.
