# What a violation costs between the join and its verdict

## The problem

With messages of 2 ms the model load has 207,000 violations a second, of which 91,000 are likely. Trials and timelines, without their walks, were then 29% of a replay of a node's log, and the largest part.
An earlier study found their profile flat. The aim was under half. **They now take 52%,** about 250 ns an event where they took 480.

## How it was measured

Two logs were replayed with [experiments/replay](../../experiments/replay): one of 6 s that was saved on time, and one whose senders were up to 4 s behind, in frames of half a second.
Old and new ran at once on one core of a busy Xeon. Such pairs agree to about 3%, so smaller gains are read from shares of `perf` samples. Each change that was kept left the checksum of all verdicts the same.

Go's coverage counters gave the work, which said more than the profile did:

| For 1,000 events, before | |
|---|---|
| Trials; of those, again after a wait | 250; 22 |
| Violations; published singly; that began a fold; that joined one | 167; 82; 37; 48 |
| Verdicts cloned | 95 |
| Questions to the walker; of those, for a proof; proofs | 651; 225; 8 |
| Comparisons of two clocks' bounds | 2,362 |
| Looks for a lapse before a violation | 46 |

## The roofline

By a count of the structures, a trial reads about 17 cache lines of two processes' pages, and a violation with its `clear` span writes 8. Between two rounds nothing of that stays in a core's cache.
At the 11 ns a line that [one core can fetch](cost-of-a-candidate.md#the-roofline), that is 60 ns an event, and the instructions are about as much again. So the limit is about half of today's cost.

## What was kept

| Change, by itself | Of a whole replay |
|---|---|
| A fold borrows from the pages until its run ends, then copies into its own memory, and is used again. No clone is left. | −6, −6 and −2% |
| A pair seeks a proof only if HLCs allow a chain in both directions. Each end's clock is compared once, references are matched by place, and `Skewed` reads no bounds of clocks that seem to agree. | −4, −8 and −2% |
| A look for a lapse compares classes before states. A run fetches its fold and the room for its verdicts while its first candidate is tried. | −3, −4 and −4% |
| A trial reads no page's head, and a pair asks for no completer. | −1% |
| Candidates that have waited are fetched one ahead, and their queue keeps its memory. A fold that ends within its run is free at once. | Nothing on time. Behind, −5% by the profile, and allocation fell from 5.7% to 2%. The one timed pair showed no gain. |
| Under `for`: one allocation for a verdict that is held back, and a stage that is used again | −5% with `for: 200us` |

The rest of the 52% is from the rounds in which a busy graph's marks move, which give each run more violations.

**Proofs.** HLCs order every two events, so each direction of a pair needs either a walk that refutes or one that proves. Where one clock is ahead, the second direction can have no proof, and yet the first was walked for one.

## What failed, and wrong guesses

| Option | Outcome |
|---|---|
| Seek first the proof whose HLCs are closer | Those walks went from 7.0% to 6.7% of the samples. |
| [Publish a fold of unlikely violations at the end of any run that had a likely one](../../experiments/fold-each-run) | 6% of true violations seem unlikely, and a fold holds them for a round. This took 3 ms from p99 and 11 ms from p99.9 in a replay, for 6% more verdicts. The busiest node cannot spare that. |
| Results written in place, and one search for the clocks of an interval's two ends | Nothing. The stalls moved to the next load. |
| Fetch each new fold ahead | It cost what it saved. Using the same one again did not. |
| Try only the first and last candidates of an unlikely fold | Not built. Likely violations end a fold after three, so about a tenth of the candidates could be passed over, and finding them costs as much. |
| Keep a fold's newest violation only during a handover | Not built. It would save about 1%, but a handover can meet a fold that is open. |
| Leave out the `clear` span between two violations | Spans and violations must cover the time. |

- I took the citation of an interval, 2% of the samples, for a miss on the process's name. It was a copy through the stack, which waited for the stores before it, and those missed.
- Comparing a pair's clocks once a visit was the study's advice. A candidate may wait beyond its visit, and its ends may lie outside the window, so a cheap test for each trial took its place.

## What is left

The profile is flat again, and no line has over 1% of a replay. A step's verdicts take 3 MB, so they are written to cold memory and read back from it.
To publish each task's as it ends would keep them in the cache. But they must go out in the order of the tasks, and the second core begins in the middle.

A rule with `for` costs nearly twice as much on this load. Each stretch copies two clocks and a verdict, and none folds.
