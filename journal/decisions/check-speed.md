# The speed of check

## Searching every receipt

[A fix](../bugs/false-offset-by-order.md) had `check` search back from every receipt of a process that gives an `offset`, and was not timed.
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
- **Files of 600 processes, joined, ran for over ten minutes.** Sorted frames of 1,024 events put 1.2M in the way at once, so the screen gave up and suspected all. A file of 1M events had hidden that.
  Once the file is on disk, it now gives up at once on what is missing, and lets 8M events wait for the rest: 1.7 s. Suspect frames in that order are still very slow, probably since each relay's frame has their receipts searched again.

## After that

The benchmark's trace has 430 bytes and two full stamps an event. These are CPU seconds on two busy cores, alternately. Each row adds to the one above.

| Change | CPU | Memory |
|---|---|---|
| With the screen | 10.3, 10.3, 11.0 | 690 to 740 MB |
| A parser's loop variable, which Go copied for every key, is declared outside. Short names are found by two words. | 8.5, 10.7, 10.0 | The same |
| No notes of messages that are early by less than epsilon, which a file never lowers. No second check of those that the screen has cleared. | 8.6, 9.2, 8.6 | 680 MB |
| Room for three chunks a process, and not 6,144 | Within the noise | 520 MB; for 24M short events, 824 to 480 |

Blocks of 6 MiB, in place of 16, were slower and took more memory. Capping the credit that builds up during the reading changed nothing.

Against the third release, on cores of their own in a busy machine. The runs of `check` alternated, and the judge had other changes too.

| | Third release | Now |
|---|---|---|
| `check`, 8 cores, that trace | 1.44, 1.44, 1.46M/s; 700 MB | 2.2, 2.3, 2.0M/s; 800 to 880 MB |
| `check`, 6M events of 90 bytes with no stamps | 6.4, 6.4, 6.1M/s; 560 MB | 5.1, 5.0, 4.8M/s; 740 to 820 MB |
| `http`, 3 × 2 cores | 514,000/s | 642,000 and 668,000/s |

So reading to the end first still costs short events a fifth, and on 8 cores more memory.

## What is left

- **5M events a second is not reached with stamps.** It allows 1.6 µs an event, and parsing and framing alone take 1.3. No function has over 5%. Judging decodes everything again, for 10 to 15%.
- **50,000 processes under a `pairs` rule** give frames of two or three events. 1.5M events had not finished after 12 s on two cores.
- **An `all` rule over 600 members that nearly holds** had not finished 1M events in 12 s. That is its search for witnesses.
- **Nor is 1M over HTTP.** A node spends 28% on reading, parsing and framing, 15% on checking messages against offsets, 9% on decoding and 6% on notes of early messages. All but the first is done three times.
