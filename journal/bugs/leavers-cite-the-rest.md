# Partly fixed: a crowd that leaves a violation cites the square of its states

**Found** while mending [the same for joiners](crowd-cites-its-square.md). The fifth release cited such a group about once a second, so this is a regression.

**Cause.** A leaver's interval ends the witness, and the rest make a new one. A storm was measured in cited intervals, whatever their size, so 600 states of 30 KB hardly folded.

**Mended.** Each 256 bytes of a state now count as one interval more. Three nodes from which 600 such members left in under a second did not finish the test's script in 60 s, and now do in 23 s. `TestACrowdWithLargeStatesThatLeavesAViolationFolds` shows it.

**What remains.** A fold spans at most 100 ms, so members that leave more slowly than that are each followed by a witness of the rest. So are all leavers under `fold: false`.
`TestACrowdThatLeavesSlowlyIsCitedAboutOnceASecond` is expected to fail: 100 members that leave 50 ms apart cite 5,050 states.
By the code, joiners do the same if each is judged before the next is saved, as in a group that has passed its `size`, since each then renames the predicate.

| Option | Cost |
|---|---|
| Let the witness stand until the second is over, as for a joiner | A violation covers the time until the first of its intervals ends. Readers would count the rest as nothing. |
| Folds of up to 1 s for large witnesses | The docs promise 100 ms, but for unlikely violations. It is the smallest change. |
| One `gap` for the brief sets, as in the fifth release | Time that is known to be violated is called uncertain. |

## Why it stays

A second look found no cure within the contract. A plain `all` rule's witness cites every member, and keeps its own copy of each state. It covers the time until its first interval ends, a fold at most 100 ms, and verdicts must cover all the time.
So while a member leaves every 100 ms, ten whole groups a second are due. Each option above gives up one of those sentences.

Folds of 1 s are also a larger change than they looked. A fold stands for the candidates of one window, and the windows of a live rule are a frame long. And they would not pass the test: a group of 64 or fewer never folds, and those last members alone cite 2,080 states.

That does not make it a limit: the verdict log could store a state once for several witnesses. That is a new format, and was not built.

## Measured

Three nodes shared three cores of a busy machine. 500 members of 15 KB left over about 50 s, while an unrelated pair clashed once a second. Each node's folder grew to between 4.1 and 4.8 GB, for 7.5 MB of states.

| The pair's verdict | Median | Worst of each of three runs |
|---|---|---|
| Before they leave | 0.1 s | |
| While they leave | 0.5 s | 9.0, 6.4 and 0.9 s |
| With the rule charged 10 ns for each byte that it cites | 0.5 s | 0.9, 1.0 and 0.9 s |

**The charge was not kept.** The two bad runs were also the slowest, so the machine's load may explain them, and a test of the judge alone found its steps short without it.
It also does harm. A costly rule gets shorter windows, and a fold ends with its window, so 300 members that leave 1 ms apart cited 22,921 states where the test allows 6,000.

## For users

Hundreds of members with states of many KB leave a violated `all` rule over a pattern, one by one for many seconds. The rest are cited at each leaving, or every 100 ms. For 500 members of 15 KB that took over 4 GB of each disk, and the shard's other verdicts took 0.5 s, and at worst 9 s.
