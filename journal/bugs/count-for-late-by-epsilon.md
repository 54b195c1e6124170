# Fixed: a count's stretch was four epsilons late

A tester found it, and 29ccf4dc has it too. Under `epsilon: 3s`, a count with `for` was reported 12.2 s after its length. Other kinds of rule took 0.6 s.

**Cause.** The sweep stayed four epsilons behind, to see whether another member had stood in for one that stops. [The limit on the wait for a proof](long-for-is-late.md) went by the sweep, so the two waits added up.

**Fix.** It stays half a second behind at most. At an event that may end the stretch, it waits until each member's newest event surely follows that, or for the four epsilons. The wait for a proof runs meanwhile. Nothing changes for an epsilon of up to 125 ms.

**How it was checked.** The seeded tests have a small epsilon, so they were run with that half second set to nothing. That found one false `clear`: a stretch ended before all the witnesses that it stood for had come. Such a stretch now lasts up to the last fall of a weight. One other story, in some thousands, had a `possible` violation twice.

**Cost.** Under a wide epsilon, a handover between unmeasured members may lose its proof, and a stretch may be reported a little longer than its labels show.

`TestACountsStretchIsOnTimeUnderAWideEpsilon` shows it.
