# Counts and sums

## The problem

"Three of twenty are restarting" took 1,140 `all` rules, and a sum of more than two could not be written.

## One predicate, two searches

A count is the predicate of an `all` rule. It shares the members, the summaries of clocks, disputes, spans, the tests of a witness, relays and retrials.
Only the search differs. A plain `all` rule leaps over the time in which one member is false, and reads few events. In a count no one member rules anything out.
To run plain rules as counts of everyone was not tried: it would lose the leaps, and change their verdicts, since a silent member stops a plain rule and not a count.

| Step | Method | Why |
|---|---|---|
| Rule out time | Add up to 48 events of each member into 512 buckets | No sort, and nothing to save in a checkpoint. A tally kept on arrival would grow for as long as the rule waits. |
| Find a witness | A heaviest antichain, by maximum flow, with links added as chosen pairs fail | A test may be a walk over messages, so all pairs cannot be tested first. |
| Find a proof | Branch on the interval that ends first | "Not proven to overlap" is not transitive: a short state lies inside two long ones that it cannot order. The flow would lose such proofs. |
| Choose among many | The intervals that began first | Each next witness then begins no earlier than the last, and can be dated by its own latest start. |

Terms are whole numbers, in a power of ten that gives the limit 15 digits. With doubles, 0.1 and 0.2 would be a proven violation of 0.3, and a total would depend on its order.
They are cut off and not rounded, so that many small errors cannot add up to a proof. A state's class holds ten bits of its weight, so the sweep evaluates nothing.

## Whose clock is wrong

The group's skylines say only that some two clocks are skewed. In such a window the sweep blames the members that have stepped, are in a dispute, or are over epsilon from label time.
It sums up the rest again. If they still disagree it tries half of epsilon, and then gives the whole window up.

## What the oracle found

It tries every subset of up to five members, in all the small worlds and in six climates.

| Finding | Result |
|---|---|
| A silent member came back with a state that opened just after the others' had ended, in time already called clear | While a member is unheard, doubt lasts for the reach of the others' intervals. |
| The same, when its bounds were wider than any seen so far: 2 of about 37,000 executions | Left, as a limit. To allow for any bounds would make a busy count with one dead member uncertain nearly all the time. The true overlap is never in the clear span. |
| A version that ended before any member began was never judged in full, and one with a member that never began was dropped | A count lacks a process only if it lacks all of them. |
| A witness was repeated after a skew window that had no span | It is reported anew only after a published doubt. |
| Two members renew their states, a message orders that against their readings, and under epsilon is clear between two witnesses | Holding the violation across it was tried. That left time which no verdict covers, so it was taken out. |

## Speed

`skewmon bench`, 600 towers at 1.2M changes/s on 3 × 2 cores, for 8 s each, on a machine that was busy with other work. Nothing was missed, wrong or uncertain.

| `--rule` | p99 in ms, before the changes below | After |
|---|---|---|
| `at-least` | 58, and 473 and 1,313 in runs whose load generator was starved too | 26, 61, and 82 with the generator 36 ms late |
| `sum` | 36 | 45, 57 and 110, with the generator 19, 12 and 62 ms late |
| `channel` | 107 | 31 |

The sweep took about 0.1 µs an event. `BenchmarkTowers/small` gave 226, 253 and 305 ns an interval before counts, and 218, 259 and 263 with them.

Those rules are sparse: few towers add anything. The wrong guess was that this was the hard case. Here is `check` on 120,000 events with no bounds, ten a second from each member:

| Rule | Witnesses | At first | Now |
|---|---|---|---|
| 3 of 20 | 1,517 | 1.6 s | 0.3 s |
| A sum of 20, near its limit | 6,897 | 2.9 s | 0.9 s |
| A sum of 600, far below its limit | 0 | 1.6 s | 0.3 s |
| A sum of 600, near its limit | 2,943 | Over 25 s | 11 s |
| 320 of 600, of which half are true | 12,025 | About 100 s | 15 s |

The machine was busier for the first column, which may explain all of the first three rows. These changes were timed on the last, as seconds of the trace judged in 5 s, from about 1.0:

| Change | Seconds |
|---|---|
| Test only the intervals that clocks do not place, and remember outcomes for a sweep | 1.6 |
| Drop what cannot be proven beside the newest start before branching, and leave earlier events' loose bounds out of a reach | 4.6 |
| Without bounds, reach only epsilon and the greatest dip, not two epsilons, and sort a sweep once | 6.7 |

Leaving out those loose bounds by itself took a sum of 600 towers, a fifth below its limit, from over 5 s to 0.2 s for 100 ms of events. They had made every first 15 ms look violated.

With `--network`, the bounds are wider than the states are long, so most changes that count make a `possible` witness. Half the rate was held then, with one subscriber, at a p99 under 200 ms.
While the total stayed near its limit, `BenchmarkCounts` judged 70,000 changes a second for a majority of 600, and 20,000 for a sum of 600.

## What was slow at first

- With `--network`, bounds are wider than the states are long. Nearly every change that counts then makes a `possible` witness, of which 0.6% are real, and each takes several walks over 600 talking towers.
  `at-least` fell 10 s behind, with 508 of 655 true violations overdue. Remembering walks, and choosing the intervals that ended last, made that 20 of 810. It still falls behind. At a quarter of the rate it keeps up, with a p99 of 161 ms.
- A search costs at least its witness's size. 5,050 of 10,000 members near the limit ran at a quarter of real time, with 5,000 changes a second.
- One moment's search is not split between turns.

## An independent test

The oracle had five exemptions. Each was switched off in turn, and its failures read against true time. None hid a false proof.

| Exemption | Was a true violation clear? | Now |
|---|---|---|
| Under epsilon between two witnesses | Yes, in 10 worlds. Pairs and plain `all` rules have the same spans, and `for` bridges them. | It is `uncertain`, and the exemption is gone. It had also hidden a clear nanosecond as a member leaves a group with a `size`. |
| A late `possible` witness in clear time | No: the one that failed never happened. | It covers only those that never happened, unless clocks are bad. |
| Late members of a pattern with no `size` | Yes, and nothing could tell of them. But it skipped the known members too. | A clear span is held to the members that it names. |
| Repeats under `/via/` | No. | Kept |
| More doubt after a member leaves | No. | Kept |

Five HTTP senders ran for 62 s on three nodes, under five rules. One held 16 s of events back and returned with bounds nine times as wide, one stepped by 50 ms, and one died for 8 s. Two nodes were killed in turn.
Of about 400 truly violated periods for each rule, none was clear, each had a witness unless the bad clock had a part in it, and no proof was false. Four things were wrong around the verdicts:

- The status said that a passed member held its predicates back.
- One moment of doubt raised an alert on long uncertainty, since it was dated by that member's silence.
- An alert blamed the whole group, even a member that had never been seen.
- A report [counted some time twice](../bugs/count-reported-twice.md). All four are fixed.

[Wide bounds](counts-under-wide-bounds.md) has the work on speed.
