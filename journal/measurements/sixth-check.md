# A sixth check

A short check of 16c659a by someone who wrote none of its code. It took about fifteen minutes on a shared 32-core machine, whose load average went from 1 to 110,
so its timings are only rough. The right answers are model-labelled, from what the senders truly did.

## Large groups, growth and upgrades

A new script sent 20 s of events over HTTP from 24 processes, under a `pairs` pattern or in a topology of over 5,000 edges. Members repeated readings and posted up to 3 s late.
Under the pattern they also left and returned, except in upgrades. A reader took verdicts from a random node every 0.2 s, and resumed from a random place in each answer.

The script compared the verdicts with what was sent. It looked for a false `proven` or `clear`, a lost or repeated violation, wrong order, holes in coverage, needless skew and lost events.
It also required that the reader got just what one whole read gives, and that two early cursors resumed on the last node.

| Runs | Beside that | Result |
|---|---|---|
| 2 | Nothing; `kill -9` with changes of epsilon | Held |
| 1 | Four clocks report steps, on three shards with `--ask-relays`. No messages are sent, so no question was asked. | Held |
| 3 | From 3 to 6 nodes with four `kill -9`, splitting one shard into 2, 6 and 6. One had steps and changes of epsilon. | Held |
| 6 | From 3 to 6 nodes with the count fixed by `--shards`, five of them with `kill -9` | Held |
| 3 | 7f3e259 is killed after 5 s, and this build opens its data: one shard; three, then grown; one, then split into 6 | Held, with the old cursors |

Five earlier tries do not count, since the script started the new nodes wrongly or added them too soon.

## Clocks

The 75 scripted clocks of the last check ran again, on a pair of HTTP senders. In the first pass none gave a false `proven` or `clear`. Three did before: a clock that creeps ahead under a false offset,
and a false offset that denies a step by varying or after a restart.

**A second pass gave a false `clear`.** The clock that creeps 4 s ahead, under an offset of ±1 µs, was in doubt from 0.49 s, and then decided from 2.44 to 2.66 s.
Two true violations lay in `clear` time. That was one run in six, beside eleven other clusters on seven cores. The cause was not found. A guess is that a stall made its frames look punctual, which ended the doubt.
In that pass two more good clocks had needless doubt: one with a single old reading, and one whose readings often swap.

In the first pass, three left good clocks `uncertain` until the run ends:

| Case | In the docs' table? |
|---|---|
| A restart overlaps by 20 ms, and frames then take 30 ms longer | Yes |
| One reading is 30 ms old, on a path that became 20 ms slower | Nearly: the table's path is always slow |
| All nodes' clocks freeze for 2 s | No |

The rows under "What cannot be caught" were read, not tested. Most name two runs that leave the same evidence. Two are choices of design instead:
the pause of two VMs, which the row admits that holding verdicts would catch, and the second holder of a name, where the same wait would help.
The limits on chains and on P3 are rightly called faults. [Left open](../decisions/clock-doubt.md#left-open) has one that is no small limit: under a change of epsilon, the order of arrival can change a violation.

## The known faults

The fault list's files and nine live scripts ran again, and the ends of their output were read. None showed its fault. `pairs-2000-cost` took 1.8 s and 110 MB.
`concatenated-memory` passed a limit of 90 s at a load average near 100, and took 11 s when run again. Its memory was not measured. The lab's scenarios and the Go tests of that list were not run.

## `verify`

Each run's nodes, load and checker shared 12 cores.

| Seed | Load | Length | Faults | Slowest | Result |
|---|---|---|---|---|---|
| 183301 | 287,000 uneven changes a second | 184 s | 52 | 7.2 s | All held |
| 183302 | 1.2M a second | 192 s | 17 | 10.9 s | **P3 broke 47 times.** The rest held. |
| 183302 | The same, its first episode only, on a quieter machine | 26 s | 2 | 9.9 s | Held; P5 not tested |
| 183303 | 30,000 a second, `--nodes 6 --founders 3` | 22 s | Growth, while 4 nodes fail | 9.2 s | Held; P5 not tested |

```sh
skewmon verify --seed 183302 --duration 3m --keep-going --towers 600 --rate 2000 --no-uneven --per-connection 10 --history-mb 0 --node-arg=--disk=2GiB
```

P3 broke after a 3 s power cut of all nodes, while a tower was cut off. Twelve cores leave no margin at that rate: even a lone drifting clock soon after had a violation take 9.7 s.
In the same run, wiped nodes took 15 and 31 s to be ready. The published run at that rate had 20 cores.

## Tests that changed since f1f1318

No seed or time limit was loosened.

| Test | Verdict |
|---|---|
| `TestARegistryChangesNoVerdict`, now `TestAJoinChangesNoVerdict` | Stricter on absences, with more mishaps and a large topology. But it compares by name and epsilon, not by ID, and some logs are now far calmer. Three forms share the seeds that two did. |
| `TestLateTracesAndAWrongNodeAreNotSkew` | Stricter: it has a violation, and three more cases |
| `TestAClockThatCreepsAheadOfItsArrivalIsInDoubtUntilItIsRight`, `TestAStepContradictsAnOffsetThatIgnoresIt` | As exact. Both now require more doubt. |
| `TestAFoldOfUnlikelyViolationsSpansUpToASecond` | **Its workload changed:** the gap grew from 25 to 150 µs, since near misses now end a fold. A new test holds a 25 µs gap to 25 ms. The specification allows both. |
| `TestAPoorClockSpoilsOnlyItsEra` | Deleted with its code. The copy of `agreeUntil` in the frozen judge remains. |
| `TestLinksShareOutALongIntervalButNotAShortOne` | Deleted with the behaviour. Two tests cover flushing in step. |
| `TestReturnsToItsHomeNode` | **Slightly weaker:** the first connection need only reach home in the end |
| `TestOnlyPresentMembersFillAGroup` | **Weaker:** it keeps 2,100 lives while the limit rose to 50,000, so it no longer passes the limit. `TestOnlyPresentMembersCountAgainstAGroupsLimit` does, with shorter lives. |
| The wire format, sizes, codings, delays, chains, slices and spellings | As strict, or with more cases |
| `verify` and the oracle | Only growth and one seed were added |

Of the changes to `bench`, only the options and results were read.

## Not tried

New variants of late relays, chains or lying clocks; `all` rules beyond the fault list; folds, beyond what `verify` does; and anything between machines.
