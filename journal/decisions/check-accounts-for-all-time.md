# `check` accounts for all of a trace

Timings are from a 32-core AMD EPYC virtual machine that was busy with other work. Trust the ratios more than the values.

## Time that was not judged

The end of a file seals every stream, and a predicate stops at the earliest of their ends. So a holder that fell silent after 1 s of a 60 s trace gave exit status 0, as did two
streams an hour apart.

The rest could have been made a gap inside the detector, by giving up on silent streams before the end, as a cluster does after `max_silence`. That would not cover streams that
share no time, for which no predicate ever begins, and the lab and rules tests end their streams raggedly on purpose. So `check` works it out afterwards, from each process's first and last
corrected times. It remembers how far each predicate's verdicts reach, because a violation within epsilon can lie past the earliest end, and order must hold.

A wrong guess: that the detector sorts a predicate's names. It keeps the rule's order, so the first version gave the gap to `[a b]` and the violation to `[b a]`.

## Logs joined end to end

100 processes of 20,000 events each, under a `pairs` rule:

| Layout | Before | After |
|---|---|---|
| In time order | 211 MB, 21 s of CPU | 219 MB, 20 s |
| One process after another | 673 MB, 53 s | 195 MB, 30 s |

It was not a leak. Each new process made 99 predicates sweep the whole of history, which filled the cache of decoded chunks and decoded everything again. A smaller cache would have
kept the repeated work. Sorting every file first would stop parsing and judging from overlapping in the usual case. So a file is judged as it is read until it goes back by over a second, and the rest is
sorted on disk, as frames. The index takes 24 bytes for each run of up to 512 events.

## Times in the wrong unit

Dates in microseconds from 2016 passed as nanoseconds, which shrinks 3 s to 3 ms. Widening the window to every date since 1995 would refuse made-up traces, since one second in nanoseconds is the year 2001 in seconds.
So round numbers pass, and early dates in seconds are refused only where the whole trace is then shorter than epsilon. The cost: a clock that counts from boot is refused if its first event comes
13 to 30 minutes, or 9 to 21 days, after it.

A leap second is read as the second after it. Holding the clock at 59.999 keeps order, but turns a clean handover inside that second into a `possible` violation. Squeezing two seconds into one needs a table of leap
days, and puts reported offsets on the wrong scale. With the plain reading, one process's 23:59:60.9 comes after another's 00:00:00.1, just as on the Unix clocks that stepped back then.

## Reading

`BenchmarkReadFrames` parses and frames 18,000 events of 600 towers, each with a stamp. Medians of four interleaved runs; runs differed by up to a half, so only the allocations are firm.

| Change, each on top of the last | ns an event | Allocations |
|---|---|---|
| Before | 1,890 | 16,300 |
| Open frames reuse their buffers | 1,600 | 5,000 |
| Keys are matched with their quotes and colon | 1,570 | 4,900 |
| Two names for each slot of the cache, and negative numbers on the quick path | 1,320 | 2,500 |

What is left is flat: no function has over a tenth of the time. Frames that follow their stream are now also decoded on all cores, where the one goroutine of the detector did it before.
