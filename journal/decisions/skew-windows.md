# What a fleet with bad clocks costs

## The problem

With clocks spread over 14 ms and an epsilon of 5, some 43% of the pairs are in doubt all the time. They publish one span a second, and yet they were most of the judge's work.
The aim was a p99 of 250 ms on 3 × 2 cores for `--towers 1000 --rate 1200 --channels 4096 --spread 14ms --network`. **That was missed.** The judge became two to three times as fast, and 600 towers now hold.

A saved log of 150 such towers was [replayed](../../experiments/replay) on one core. Its 1.44M events took 3.5 s, and 1.64M with good clocks took 0.7 s. Counters over all its 1.72M showed why:

| Work | Count | Cause |
|---|---|---|
| Steps of pairs in doubt | 1.95M, of about 500 ns | [The earlier skip](calm-path.md#skewed-fleets) stayed within one frame of each side, and needed the sender's HLC to lead the receiver's. A faster neighbour mostly prevents that. |
| Their searches for chains | 103,000, of 65 steps | Nearly all that found something only renewed a dispute, which the next message replaced. |
| Looks at an open chain, while saving | 21M, and 3.9M steps of searches | A slow tower whose chunk began with only early stamps was not taken for an SDK. The search found some 28 origins, and each later receipt looked for their answers. |

## The roofline

Only a new measurement or a step can end such doubt. So a pair needs one comparison of two clocks for each frame, and one look at each event's flags: some 20 ns an event with frames of 50.
Early stamps also keep their times, which must be decoded. By estimate that comes to 350 ns an event, against 170 to 220 for 1,000 good towers. It is now 750 to 900.

## The design

`track.Window` scans the clocks ahead of a pair, and proves that the doubt lasts whatever the messages were. Either measurements show the skew throughout, or no dispute could be settled
that has its ends on those clocks, with any lead that their bounds allow. The pair then lands at the last early message but one, and goes on from there.

It also leaves the rest unswept for up to 50 ms, since the next frame mostly brings a later landing. That rest is known to be in doubt, so it holds no violation, and there is no new state to save.

| Change, each on top of the last | The replay | Otherwise |
|---|---|---|
| Before | 3.5 s | |
| The scan, the landing, and a short path for clocks that have not moved | 2.5 s. Pairs fell from 2.3 to 1.1. | 310,000 steps and about 10,000 searches |
| A frame's early messages make two disputes for each sender, not one each | 2.3 s | Within the noise by itself |
| A chunk inherits that its sender omits times. While an SDK's receipts are passed over, the summary seeks no answers. Early stamps are not read again for far leads. | 1.1 to 1.3 s | 89,000 looks at a chain |
| A chain that has had its answer is not searched for another | Not measured | With 1,000 towers, such searches fell from 870,000 steps in 3 s to 145,000 in 8 s. Each read all that any tower had done since. |

Times are single runs on a busy machine, where the same build varied by half. `BenchmarkTowers` went from 4,591 to 1,440 ns on `skewed`, and from 1,837 to 865 on `spread`, in one run each.

## Is the doubt the same?

Every predicate's timeline is, in that log and in the first 5 s of one with 1,000 towers. A test plays random fields with and without skipping. It and the logs found three differences:

- **A change of rules lost a doubt,** in 1 field of 400. A new version rebuilt its disputes from the receiver's summary, which had a chain only if some search had told it. It now also takes over those of the version before.
- **An early message was missed** where measurements alone held the window, if its event was odd in another way too. One pair of 3,000 was clear for 116 ms. Only the log showed it, and it now has a test.
- In 1 field of 400, 1.6 ms between two doubts is not called clear. That was not traced. The scan does not weigh a message that is both sent from the sender's next frame and answered before that begins.

Some violations come sooner, since a receipt that is skipped waits for no relay.

### An independent test

Some 520 new fields had the same timelines with and without skipping. In three (1451, 1753 and 1827), violations came 3 to 50 ms **later**, which the test does not allow.
Staying behind causes that in 1753, and not in 1827. The rest was not traced.

Ten SDK towers then ran for 35 s on three real nodes, 2 or 4 ms away. Their clocks were up to 24 ms apart, were mended, went up to 35 ms apart, and were mended again, through five changes of the rules.
Each of the two logs was replayed with the judges from just before and after this design. They agreed in every count of violations and every phase's doubt, and no proof was false.

Both left the same 4 of 8,394 true violations in `clear` time. Those clocks were 6 or 7 ms apart, had never stepped, and exchanged no messages, which is [within their bounds' width](../../internal/judge/README.md#what-cannot-be-caught).
Such pairs were in doubt most of the time, but it lapsed for up to a few tenths of a second at once.

### The differences, traced

Printing each turn of the pair in both plays explained them. Seed 155 had been noted for the 1.6 ms, but passes even in the commit that brought the skip. Seed 4387 has that symptom.

| Seeds | Seen | Cause | Now |
|---|---|---|---|
| 833, 1827 | After a change of rules, 4 ms of doubt with skipping and 194 without, on clocks 3.8 ms apart. Or a violation came 25 ms later. | The new version rebuilt its disputes from the summaries, which revived one that the old version had settled. Its review also waited for relays. | Under the same epsilon it takes over the old one's place, disputes and missing relays, and does not look back |
| 4387 | With skipping, 0.8 ms was `clear` between two doubts, on clocks 6.3 ms apart with ranges 13 ms wide | A message and its answer both arrived, by their labels, before the sender's frame began. The sender's *earlier* frame then passed for a fall of its bounds. Stepping escaped only because a chain had renewed the dispute. | Coarse bounds from before a message do not end its dispute |
| 1451, 1753, and 3 of the first 1,000 | The same violations, up to 50 ms later | The pair that skips comes sooner to a receipt or a match, and waits for one named event of a late relay. The other comes when more is saved, and no longer needs that event. | The test was wrong. It allows a delay only while the pair stays in one such wait, to which it came first. |

Waking a waiting pair at every frame would end the last kind. It was not tried, since each wait on the main path would pay for it.
Inheriting only where no relay was missing failed: whether one is noted depends on whether the pair slept. An `all` rule's next version still looks back.

The skip had also brought a needless doubt. A chain with an answer was no longer searched for another, but a summary's answer may lie ahead, and need not be the first.
So in about 1 story of 1,000 with an unmeasured clock far out, a violation was `uncertain` in one order of arrival (`offside -seed 2297`). The search now goes on up to that answer.

## On real nodes

Single runs of 6 s on 3 × 2 cores, with the flags above. The load had six more cores, and the machine's other twenty were full. No verdict was wrong in any.

| Towers | Before | After |
|---|---|---|
| 400 | Fell behind: p99 7.1 s | |
| 600 | | p99 151 ms, on 1.4 cores and 414 MB |
| 800 | | p99 488 ms, 506 MB |
| 1,000 | Over 10 s | Falls behind: p99 5.5 s and 554 MB after a ramp of 10 s. Two earlier builds with shorter ramps passed 10 s. |
| 500, `--profile failover --spike`, 36 s | | p99 237 ms. It was 166 to 223 with the leader killed during a spike, and 218 to 363 with it frozen. |
| 1,000 at `--rate 400`, all reconnecting after every node was down for 1 s | | None missed. At most 4.9 s late, current after 14 s, 536 MB. |

With good clocks, 1,000 towers had a p99 of 152 ms there, on 1.3 to 1.5 cores, of which the judge took 0.25.

## What failed

- **Passing idle events where a window has no landing** cut its steps from 800,000 to 590,000 with 1,000 towers, and no time that could be measured. It was dropped.
- **Staying behind for 250 ms,** as a sleeping pair does. A pair that finds no landing must search after all, and its relays' chunks had left memory by then.
- **The guess that spans flap.** In the small log, under 100 windows opened at a message.

## What is left

- **Falling behind feeds itself.** Senders that are held up keep all their stamps' times, chunks grow, and the cache holds fewer. Over half of the judge's time then goes to reading chunks back, for pairs and for their relays.
- **No pair sleeps,** even between good clocks, since an early message from any neighbour ends a lane, and a dragged HLC must be checked for chains. Those pairs take about a fifth of the time.
- A sender's first chunk has clocks that are not measured, so its partners' early messages make their pairs step through it.
- Two fine measurements of one clock can explain a lead that is barely over epsilon. Such a pair steps across each frame's end.
