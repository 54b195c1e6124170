# Partly fixed: a crowd that leaves a violation cites the square of its states

**Found** while mending [the same for joiners](crowd-cites-its-square.md). The fifth release cited such a group about once a second, so this is a regression.

**Cause.** A leaver's interval ends the witness, and the rest make a new one. A storm was measured in cited intervals, whatever their size, so 600 states of 30 KB hardly folded.

**Mended.** Each 256 bytes of a state now count as one interval more. Three nodes from which 600 such members left in under a second did not finish the test's script in 60 s, and now do in 23 s. `TestACrowdWithLargeStatesThatLeavesAViolationFolds` shows it.

**What remains.** A fold spans at most 100 ms, so members that leave more slowly than that are each followed by a witness of the rest. So are all leavers under `fold: false`.
`TestACrowdThatLeavesSlowlyIsCitedAboutOnceASecond` is expected to fail: 100 members that leave 50 ms apart cite 5,050 states. The stall that this can cause is reckoned, and was not measured.
By the code, joiners do the same if each is judged before the next is saved, as in a group that has passed its `size`, since each then renames the predicate.

| Option | Cost |
|---|---|
| Let the witness stand until the second is over, as for a joiner | A violation covers the time until the first of its intervals ends. Readers would count the rest as nothing. |
| Folds of up to 1 s for large witnesses | The docs promise 100 ms, but for unlikely violations. It is the smallest change. |
| One `gap` for the brief sets, as in the fifth release | Time that is known to be violated is called uncertain. |
