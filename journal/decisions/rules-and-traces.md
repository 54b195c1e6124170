# Conditions, JSON and `check`

Timings are from a 32-core AMD EPYC virtual machine that was busy with other work. Trust the ratios more than the values.

## Evaluating conditions

At 1.2M states a second, each with six neighbours, a condition must cost nanoseconds. CEL over maps built from the two states took
2.0 to 3.2 µs a call, and a pair needs two calls.

Lowering all of CEL would mean copying its error messages and every corner of its types. Instead a closure may answer *unsure*, and CEL
is then asked. It only has to be right when it is sure. That one value does three jobs: it is an error, it is an operation that was
not lowered, and it is the other side's state while one state is being classed. CEL's `false && error` is false, so a guard
can rule a state out with the other side unknown.

| `Class` / `Pair`, ns | First version | Now | What changed |
|---|---|---|---|
| `a.channel == b.channel` | 22 / 26 | 5 / 9 | Its own small matcher, and a mask in place of a modulo |
| Two guards and an equality | 250 / 172 | 73 / 147 | Each side runs only its own guards, not the whole condition |
| Not lowered | two calls of CEL | 54 / 148 | Answers for small states are remembered |

Loops over maps are refused: Go would order them differently on each replica, and so could the first error.

**Not solved: distance.** `a.f - b.f < 2 && b.f - a.f < 2` has no equality to hash. `check` fell to 0.23M events a second on it, from 0.6 to
1.2M in the same run, though it also has three times the violations. `Pair` was only about 2 s of those 10 s, so faster closures
would not help much: the detector cannot skip. Buckets with their edge values marked `Wild` were considered, and not built, since a
wild state also stops the detector's skipping. It needs the index to probe neighbouring classes.

Fuzzing the rules file found one fault: a topology of only self-loops did not come back equal from `Marshal`.

## JSON

| One event with a stamp | ns | Allocations |
|---|---|---|
| `encoding/json` | 6,700 to 8,200 | 24 |
| Own scanner, first version | 1,540 | 0 |
| With numbers read once, eight digits at a time | 580 to 970 | 0 |

The standard library also accepts repeated keys and keys in any case. Both remain as benchmarks. Formatting times took 0.86 s of 15.8 s in
the detector's goroutine, so the date is cached. Caching the minute was tried first, and missed whenever a verdict's times spanned two.
A violation now takes 270 ns to write, down from 850.

The framer first let a frame continue the previous one. That is wrong after a partial resend, when the saved predecessor has another
encoding, so all its frames are key frames.

## `check`

Time must not pass in a check, or a relay that stands later in the file would time out. The detector evicted only on ticks, so its cache
could grow to 16 chunks a process and none was reused. `Trim` evicts without moving time. With it, on 8 cores:

| Trace of 600 towers | Time | Peak memory |
|---|---|---|
| 3M events in time order | 2.23 s | 336 MB |
| 12M events in time order | 8.44 s | 343 MB |
| 3M events grouped by process | 2.66 s | 526 MB |

Before it, and before the date cache, the in-process benchmark gave 0.64 to 0.77M events a second in time order.

A pattern in an `all` rule takes members as they appear. In a file grouped by process, that would judge the first process as the whole
group. Such traces are read twice.
