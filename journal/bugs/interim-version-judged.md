# Applying one set disturbed another's pending change

**Found by** an independent test of the core under faults, with nodes 8 ms apart and no fault. No release had it.

**How it showed.** One set had a change pending for T, and another set was applied some 100 ms before T. In 2 or 3 tries of 30, a shard other than 0 then got the first set wrong:

- Its removed rule came back, and reported a violation after T.
- Its new rule ended, and reported a standing violation again.
- Its new rule began up to 33 ms after T, and that time had no verdict.

**Cause.** Such a request makes [two versions](../decisions/sets-of-rules.md#while-a-change-is-pending), of which the first lacks the pending change. Only shard 0 had them in one entry. The others committed one entry for each version, and judged in between. New frames are refused meanwhile, but those already under way are not.

**Fix.** A shard takes all the versions that it lacks in one entry (`Rules.Due`). That also keeps one which was away from judging by a version that has been replaced. An entry stops growing at 1 MiB of rules, since each version must be parsed, but never between the two of one request.

**That was not enough.** The script still failed in 3 tries of 30. A node reads shard 0's rules every 20 ms, under a lock of their own, and could do so between the entry's two versions. It then passed the first on alone. It now reads new ones as of a whole entry (`Machine.SettledRules`).

**Tests.** `TestAnotherSetsChangeLeavesAPendingOneItsDate` has a shard hear of the request at each moment around the date. With one version to an entry, it shows all three symptoms. `TestAnEntrysFirstVersionIsNeverPassedOnAlone` reads between the two.
