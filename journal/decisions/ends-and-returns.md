# A process that ends and returns

## The problem

A process that sends `last` may restart, so its predicates wait for it. But its final interval can still match one that begins up to
epsilon later, and that violation must not wait an hour. So predicates went on for a little past the end.

The outside checker found a hole there: 124 µs between the end and such a violation, which no verdict covered. We took it for a missing
`gap` and wrote a three-line fix. Then we saw that the oracle's executions never used `last` at all, and added worlds that do. They failed on the third seed.

| Found | Cause |
|---|---|
| A violation was missed, or dated 14 ms early | The next incarnation began among the events that the pair had already passed, so the two streams were merged out of order. |
| A hole after the violation | The events passed were never covered. |
| An `all` rule decided during skew | Past a member's end, its clock no longer counted. |
| An `all` rule called a lasting violation `clear` | A member that had been given up on returned with a state from before the end of its gap. No witness began after the gap, so none was sought. |

None needs a fault, only a quick restart or a late delivery.

## The options

| Option | Verdict |
|---|---|
| Never pass an end | Exact, but a true violation waits for `max_silence`. That breaks P3. It is what `check` now does, since a file ends. |
| Wait 5 s, then pass it and ignore what a late return says of that time | Short, but it delays these verdicts and can still miss one. |
| Pass it, and go back when the process returns | Chosen. The pair keeps where it stood and which openings it has judged; an `all` rule searches again and drops the witnesses that it has published. |

## What it costs

- A cluster cannot tell a final end from a restart, so it publishes the `gap` before such a violation even if the process never returns. `check` does not.
- If the next incarnation began within that gap, its first violations come after a later one, and their `from` is raised by up to epsilon.
- A process that returns on a bad clock casts doubt back to its end. A violation that was published before it returned stands, so that one case depends on the order of arrival.

The new worlds passed 8,000 seeds each, and giving up passed 3,000. Four of the faults on the way took over 100 seeds to show, and one took 2,577.

## A second reading

The oracle had given up on a process at once or never. Giving up at a random later frame, on fresh seeds, found more:

| Found | Cause |
|---|---|
| A pair repeated a violation | Giving up made it forget what it had judged ahead. |
| An `all` rule left a hole | Its search had passed the end before the member was given up on, and the gap began only where the search stood. |
| An `all` rule repeated witnesses, in three ways, and called a violation clear | It inferred what it had found from how far it had searched and who had returned since. Two returns in a row broke that. |
| An `all` rule repeated a witness before a skew window, or called one clear | It went back, but kept the window's state and the clipping from further on. |
| A pair called a violation clear | Its first moment lay past a process that was given up on, and was not part of the gap. |
| A change of rules lost a violation (by reading) | An `all` rule passed an end, reached the time of the change and retired before the process returned. |

We first patched the inference, and the next seeds broke it again. An `all` rule now keeps a hash of each witness that it publishes past an end, until
it can no longer go back there, and it never goes back into time that was given up on. Some of these took 6,000 seeds to show, and `TestSeedsThatOnceFailed` keeps them.

## A process that has never been seen

After `max_silence` its predicates swept the other processes' events and muted that time. If it then began within that time, no verdict covered it. That
needs only a rule that is an hour older than its processes. Nothing had been published, so nothing had to be muted: a pair now waits where it is and merely stops
holding history. An `all` rule would have to sum up all members again, so it keeps 10 s of its sums. What is gone by then is a gap.

## A slow relay

A walk of more than 128 events used to stop at any event whose label was two epsilons before its target. That is wrong for a relay with no bounds and a
slow clock. The cut is needed only where a fast clock has dragged the HLCs, so it was first confined to there. Two bad clocks at once still gave a false violation.

| Option | Verdict |
|---|---|
| Never cut | Exact, but a target that hears from nobody is never dragged, and each walk to it goes back to when the fast clock went wrong. |
| Call the pair uncertain at the cut | One bad clock would make every predicate near it uncertain. |
| Add up the time that passes along each chain | An event may both receive and send, so a chain of any length can add up to nothing. |
| Measure time on each relay from its latest event that the walk has reached | Chosen. All of a chain lies between the pair's two events, whose clocks agree, so a relay's offset cancels. |

The same rule stops a walk in the fast process itself, whose labels never stopped it: after 100,000 of its events the pair used to be uncertain.
`BenchmarkTowers/dragged` went from about 2,200 to 2,900 ns an interval on one core, and the cases with no fast clock never reach the rule.

## A last frame that is late

A test failed once on a busy host: a healthy Python process was `uncertain` for skew in its last 52 ms. Its last request had taken 6 ms longer than usual. That is also what a paused
machine looks like, and only a later measurement tells the two apart. After `last` there was none.

| Option | Verdict |
|---|---|
| Judge a late last frame on the declaration | A leader that is paused, wakes and exits is the very case that must be caught. |
| The client flushes before it closes | The last frame is as likely to be late as any other. |
| The judge waits for a measurement after the seal | A new log entry, and a wait with its own limit, for one frame in a process's life |
| **The node asks for a late last frame again** | Chosen. The copy is measured by its own trip, and a real pause still shows. It costs a round trip, and only then. |

With three clusters on two cores, 2 of 45 runs of the example had the doubt before, and none after. With ten clusters, where every request takes 10 to 30 ms for over a second, it was 21 and 17 of about 60.
The delay has then become the usual one, so the node accepts the frame, and the judge still compares it with the narrowest that it has seen.
