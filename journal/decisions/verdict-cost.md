# What a verdict costs, again

[verdict-path.md](verdict-path.md) has the earlier work. Figures are from a shared AMD EPYC virtual machine, on which the same code varied up to twofold.

## The problem

Under `tidewell --network`, the node that serves every verdict spent 6.6 µs on each of 65,000 alarms a second: 1.7 in causal walks, 1.5 in the other tests and citing,
0.6 to log it, 0.5 for the totals, and 2.3 to deliver it, of which Snappy was 1.0. The target was 1.3, and the floor for all but the tests is about 0.6.

`BenchmarkDelivery` times the later stages with an emptied L2 cache: 0.2 to 0.3 µs to log a violation and its clear span, 0.15 to decode, 0.25 for JSON and 0.4 for Snappy.
A node takes two to three times that. Its profile is flat, and its hottest lines are first reads: of a state's bytes, a clock, a slot and its predicate.

## Kept

| Change | Before | After |
|---|---|---|
| The slot is found in a table that is read in order, and the record is written in place with no branch on lengths | 274, 293, 275 ns | 165, 161, 220 ns |
| A narrow reader tests the slot before the kind, whose order cannot be predicted | 5.2, 4.6, 5.1 ns a violation | 3.5, 2.5, 3.5 |
| Verdicts are built in place, and fetched ahead of the serial step. That step on two cores, without the log. | 0.35, 0.18 µs | 0.18, 0.10 and its prefetching |
| A pair's slot holds its predicate, and readers and the totals fetch it ahead | 155 to 166 ns to decode | 154 to 160: no gain here |
| A read ends after 128 verdicts, and each batch leaves in one write, not three | Not measured alone | |
| Digits are written eight at a time, and a state's keys are kept as text | No gain that could be measured | |

With all but the first, and others' changes of the same hour, the mean time from judged to read on loopback went from 2.8 and 2.5 ms to 2.2 and 2.1.
The totals fell from 3.3 and 4.4% of the nodes' CPU to 1.8 and 2.2%, partly because they no longer decode intervals. Logging stayed at 3%.
Followers rose from 6 to 7%, as the judge now ran three times a flush and woke them each time.

**The target is missed.** On loopback, the serving node still spends about 5 µs on an alarm, without its walks. About 3 of that is its 14 followers, and it is mostly by the
wake-up, not by the verdict: about 15 µs for a write, and as much again around it. A longer rest for narrow readers would save that, but only by delaying them.

## Where the delay is

One traced run of `tidewell --network`, at a flush interval of about 50 ms, with the subscriber at the leader. Times are in ms from when the second replica logged a verdict, without its last simulated trip.

| | Total | Seconded | Proposed | First released | Released at the leader | Written | Read |
|---|---|---|---|---|---|---|---|
| Mean | 9.7 | 2.1 | 0.3 | 3.9 | 1.6 | 1.5 | 0.4 |
| Near p99 | 33 | 12.5 | 0.6 | 17.5 | 1.4 | 1.2 | 0.2 |

So encoding and sending are a fifth of this stage, and none of its tail. In the tail the leader's own judge was 23 ms late.
Two traced runs before it fell 10 s behind and missed verdicts, while both nodes and load got less CPU than usual. I suspect the host, but did not show it.

## Not kept

| Option | Outcome |
|---|---|
| Snappy with no search, copying from the line above | 352, 358 and 467 ns against 394, 484 and 488, and 130 bytes against 113. I had expected 130 ns. The patch is in [experiments/delivery](../../experiments/delivery). |
| No compression for a write that fits one packet | Not built. Even a narrow reader's writes are 3 to 5 KB. |
| Setting a decoded verdict field by field; reading varints past a record's end | No gain once the JSON is written too |
| Encoding records in the wave's workers, or logging on another goroutine | Not built. A record's start needs the block's base and its slot's number, which are serial. The rest is 0.6% of a node's CPU, and the digest must wait for the log either way. |
| Writing the text while the verdicts' commit is under way | Not built. It would hide about 1.3 ms of a 10 ms flush with compression (an estimate). But it takes a core from that commit, and holds text that may be overruled. |
| Sending records, for the client to expand | Not built. The benchmark would then no longer time the public JSON. |
