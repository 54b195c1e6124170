# The speed of check

## Searching every receipt

[A fix](bug-false-offset-by-order.md) had `check` search back from every receipt of a process that gives an `offset`, and was not timed.
The benchmark's trace of 3M events then took 46 s on 8 busy cores, where it had taken under 2. Four fifths of that were those searches, on one core.

| Option | Verdict |
|---|---|
| Make the search cheaper, or share it between cores | Not built. It reads up to 256 events and stamps for each receipt, 14 µs an event, so even a tenth of that is too much. |
| Check that each message is in order by the middles of the offsets | Not built. True offsets fail that whenever a message is quicker than their width. |
| Carry one time along all chains, inside the judge | Not built. It must wait for relays that are saved later, and a large group is judged meanwhile. |
| **The same, before the judge sees the frames** | Chosen. The searches are unchanged, and only run for fewer frames. |

An offset says that its event happened no earlier than some time. The screen passes events in causal order, and gives each the greatest such time of all that it follows.
A chain can contradict a receipt only if that exceeds the latest time that the receipt's own offset allows. With true offsets no frame is suspect. The screen takes 0.2 µs an event, on a goroutine of its own.

The trace then took 2.0 s, with the same verdicts. They were also the same, with and without the screen, in 3,000 of the oracle's executions with false offsets, each in two framings.

- **A missing relay holds up everyone behind it.** The first version gave up after 1M events, and suspected all that followed within epsilon. With one of 600 towers left out, the trace took over 12 s on two cores.
  The rest of the file now goes to disk at that point, which shows that the relay never comes: 5.1 s.
- **The judge does not always take a new offset,** if it thinks that the clock has stepped. To repeat that logic would be brittle. From a process's first step, fall or time of arrival on, the screen takes the
  narrowest bounds of all its offsets since. So an export whose offsets follow a drifting clock is still searched in full.
