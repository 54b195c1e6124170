# Bounding what a condition costs

Timings are from a 32-core AMD EPYC virtual machine that was busy with other work. Trust the ratios more than the values.

## The problem

Three short conditions stopped a node, and again after each restart, since rules and states are both in the log:

| Condition | What happened |
|---|---|
| `[a.s].map(x, x+x)`, 32 times | Out of memory. CEL's cost limit was on, but charges an untyped `+` as one step. |
| `[a.s].map(x, {x:x})`, 20 times | The type checker never finished. No limit applies before evaluation. |
| `a.path.matches(b.pattern)` | A pattern of 1,200 bytes has 200,000 instructions, each run on 15,000 bytes. With no loop, there was no limit at all. |

Whatever the bound is, every replica must hit it at the same place. That rules out deadlines and watching the heap.

## Options

| Option | Outcome |
|---|---|
| CEL's cost, memory and pattern-size limits | Read, not built. Cost and memory are charged after an operation, and the size limit compiles the pattern in order to measure it. Tracking also slows every step. |
| Meter each value as it is made | Not built. It is exact, but needs a wrapper around every node, and gives no figure in advance for a scheduler or for refusing a rule. |
| A worst case from the text | Chosen. |

A worst case can be known because states are flat. Every list is written in the condition, so every loop's length is known, and the only unknown is
the longest text. All operations but `matches` are linear in their arguments, so the cost is `fixed + perByte × text`. At run time that is one comparison,
which also covers the lowered closures. The price is that a loop is charged for all its turns, even if it would stop at the first. The limit
is some 600,000 nodes, against 100,000 of CEL's steps before, so that few rules that ran are now refused.

`matches` alone pays as it goes, before each of its three stages.

## Wrong guesses

Each was found by timing hostile inputs against their estimates, after the three known ones were already refused.

| Guess | What showed it wrong | Now |
|---|---|---|
| Only types that double are slow to check, so it is enough to untype the keys of maps | `.map(x, [[[[x]]]])` 110 times took 39 s and allocated 35 GB. `type(` 200 deep took 2 s. Depth alone is enough. | Every type inside another is `dyn`: 21 ms and 12 ms |
| Compiling a pattern is linear in its instructions | `^` and 450 different optional letters took 1.3 s and 1 GB, in Go's analysis for a one-pass matcher. The estimate was 2.6 ms. | An empty group in front turns that off: 6 ms |
| Reading a list's item takes constant time | CEL joins lists lazily. After 200 joins a loop took 204 ms, against an estimate of 17. | Each join is charged for each item |
| `<` with NaN is an error, as `Compare` says | The test against CEL's own functions. The operators give false. | The same |

Parsing a pattern is not linear either: each range under `(?i)` is walked letter by letter, about 4 ms for `[B-\x{1e942}]`. It is charged from the pattern's text.

Untyping loses the checker's knowledge that a loop is over a list, so the estimator tracks that. It is also stricter: `([["k"]] + dyn([a]))[1]` passed the checker
as a list while it was a map, whose order differs between replicas.

Of the inputs tried after these changes, the worst took three times its estimate (66 ms for 7,000 copies of `\W` under `(?i)`), and the slowest to compile took 50 ms.
A file of 1,000 such rules would still take most of a minute to compile. Nothing bounds that sum.

## Rules that are already saved

A node must start on whatever an earlier version accepted. Saved rules are therefore parsed without their conditions, and a condition that does not compile becomes a matcher
that always fails. That one path serves any limit that is tightened later.

## Exact answers

CEL rounds an int to compare it with a double, so 2⁵³+1 equalled 2⁵³. Rounding keeps order, so only a tie can be wrong, and only ties are looked at again.
The lowered closures just leave such a tie to CEL.

Go's time parser takes an offset that the machine's zone also has to mean that zone. Adding 4,000 hours then crossed into summer time on one replica only.
Setting the process's zone to UTC would have hidden that, but changed every log line, and not covered tests or other callers. `timestamp` now returns a fixed offset.

## Loops over written lists

`[a.l0, a.l1].exists(l, l in [b.l0, b.l1])` took 4.6 µs each way in CEL. As closures, with the loop's variable in a cell, a pair takes 0.29 µs for both ways. Unrolling was
rejected, since substituting an item for each use of its variable can double a term at every level. Every pair of states is still looked at: a state has one class, and this rule would need two.
