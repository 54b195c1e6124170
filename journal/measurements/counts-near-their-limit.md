# A count that is always near its limit

A count of 48 under `for: 20ms`, whose members change 1,000 times a second, had been seen to cost 400 µs an event. That load was not kept.
One made to its description, with bounds of ±50 µs, cost 70 to 80 µs. It is `BenchmarkACountNearItsLimit`. So the 400 is not explained, and may have had other clocks.

**What the profile showed.** Under `for`, a count's reach is at least two epsilons, so that its doubts bridge as much as its stretches do. The search took the same reach.
Each candidate so had ten ended states of every member to refute, where the bounds allow none. And each witness of 24 was tested pair by pair, twice, behind a hash lookup.

Microseconds an event for the judge alone, as the least and most of three runs. The three builds ran side by side on a busy machine, and changed cores for each run. All gave the same verdicts.

| Rule | Before | Terms stay active for the clocks' reach | And a state that bounds show to outlast every start is tested once |
|---|---|---|---|
| `at_least: 24` | 26–30 | 28–31 | 18–20 |
| `at_least: 18, for: 20ms` | 41–46 | 37–46 | 23–33 |
| `at_least: 24, for: 20ms` | 69–75 | 37–50 | 25–29 |
| `at_least: 30, for: 20ms` | 72–80 | 12–13 | 9–10 |

**No gain:** the shorter reach in the sieve too, where no member is in doubt (57 against 53, and 11 against 13; one run). The candidates that it spares had become cheap.

**What is left.** These 48,000 events a second still need over a core, and a rule has one task. So [the limit](../../docs/limits.md) stands. The cost is now spread over the search (40%), linking witnesses (20%), lapses (13%) and the collector.
Not tried: drop every run of candidates that is too short for its `for` before any search. It would help only where nothing is violated, and such a run must lie wholly within a window.
