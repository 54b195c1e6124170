# Sleeping pairs

## The problem

A low delay needs flushes of 2 to 5 ms, with 4 to 10 events in a frame. Each frame woke about five pairs, and each pair's turn took about 3,000 instructions,
whether it found anything or not. So an event cost the judge twice as much with flushes of 3 ms as with 10 ms, and the nodes asked for long flushes.

The aim was a judge three times as fast as the third release's, and 2.5 times on backlogs, hubs and wide skew. **That was missed, and only skew came near it in time, and hubs in instructions.**

## How it was measured

One core's timings varied twofold, so most figures are instructions for each interval, by [Cachegrind](instructions.md). The loads are those of `BenchmarkTowers`, with 64 to 300 towers,
and the first 400 ms are subtracted. The runtime is left out. "Detector" is `detect`, `slab` and the few functions of `track` that only they call.
A checksum of all violations and of the uncertain time stayed the same through each change here.

Three loads are new. `brisk` has flushes of 3 ms, bounds as on a network, one poor measurement in 200 and one late frame in 20. In `late`, a third of the towers are up to 0.6 s behind.
In `spread`, clocks are 14 ms apart, and measured finely enough to show it.

For changes to memory access, both builds ran at once on one core, so that they shared the noise. Differences under 5% mean little even so.

## The roofline

A prototype over bare columns, with none of the rules on clocks, decodes and judges an event in 37 ns with flushes of 10 ms, and in 88 ns with 2 ms. That is 24 ns an event and 250 ns a frame.
A join must file each key once and probe it three times, at about 10 instructions each. The screen takes 67 for that on `peak`, and 115 on `tidewell`, where a third of the probes hit.
It adds about 2,000 for each frame, where five pairs' turns took about 12,000.

## What was tried

The detector's instructions. Each row is built on the first, and the last on the second too.

| | `tidewell` | `prompt` | `brisk` | `peak` | `hubs` |
|---|---|---|---|---|---|
| Before | 1,078 | 2,479 | 3,140 | 311 | 3,640 |
| **A process's index is kept through a wave, and a hub is the side that is indexed** (kept) | 1,031 | 2,306 | 2,834 | 244 | 1,938 |
| That, and [a lean visit](../../experiments/lean-visit) with no turn | 894 | 1,783 | 2,376 | | |
| **Sleeping pairs** (kept) | 727 | 1,163 | 1,789 | 216 | 1,221 |

Later changes, by time:

| Change | By itself |
|---|---|
| Fetch a candidate's stamps and state ahead, and each woken pair | 4% of a step, on `brisk` and on `network` |
| Remember where a chunk lists each sender, fetch a lane's keys ahead, and read nothing of a pair but when it is due | 19% of the screen on `brisk`, and nothing on `prompt` |
| Fetch both processes of a woken pair | 4% of the turns on `brisk`, and 17% on `network`, in a run in which adding frames differed by 30% |

The whole judge, with the new frames and the cheaper adding of them, which have their own entries. Times are ns an interval, in three alternating runs on a busy machine.

| | Instructions: third release, now | Time: third release | Now |
|---|---|---|---|
| `tidewell` | 2,003, 1,507 | 322, 312, 383 | 204, 267, 359 |
| `network` | 3,015, 2,504 | 626, 674, 699 | 551, 536, 434 |
| `prompt` | 4,283, 2,556 | 1,062, 741, 742 | 819, 586, 809 |
| `brisk` | 5,280, 3,535 | 1,238, 1,633, 1,471 | 1,270, 1,110, 850 |
| `peak` | 885, 591 | 191, 172, 213 | 144, 144, 190 |
| `hubs` | 5,090, 2,096 | 989, 944, 965 | 699, 565, 460 |
| `skewed` | 23,704, 11,985 | 6,365, 7,895, 5,494 | 3,207, 2,565, 2,316 |
| `late` | 2,601, 2,483 | 951, 923, 875 | 828, 944, 890 |

`late` was at first slower than before, with 692, 955 and 824 against 689, 586 and 619. The screen had sifted in a neighbour's newest chunk, and not in the one of that time.

## The design

A busy process has a *lane* for each rule: a copy of its newest keys, and a summary of how far their labels may be out. At each step the *screen* takes each lane that has grown,
indexes it once, and probes it with each neighbour that was waiting for it. It sifts the hits with the slab's own code. A pair is woken by a stop, by a span or fold that is due, by a new chunk,
after 250 ms, or when a lane ends at an odd event or a silence.

**The screen never moves a pair, and judges no clocks.** A sleeping pair is only behind, as one that waits for credit is, so no other code had to learn of it. When it wakes, it opens its slabs as before,
with every test of gaps, skew, chains and its rule's end. All that it takes from the screen is the list of stops. If it was disturbed meanwhile, or the screen gave up, it joins its own slabs.

That settles what a first trial had left open:

| | |
|---|---|
| Replicas diverged there, since a checkpoint moved sleeping pairs | Only a turn moves one |
| Checkpoints | A lane is saved whole, and each pair's due label. Nothing is read from history. |
| Strings, several fields, several rules, distances | Keys are the chunks' own, and each rule has its lanes |
| Work | The screen charges its rule for its ties and candidates |
| Hubs | A hub's lane keeps its index, and is always the side that is filed |
| Late neighbours | A lane keeps up to 3,000 keys for them. Beyond that, the pair takes slabs. |
| Folds | A pair sleeps in any fold that is not proven |

The price is that drift into skew is found up to 250 ms later. The span is dated as before.

`TestSleepChangesNoVerdictDelaysNoViolationAndReplicasSleepAlike` plays random fields with steps, drift, pauses, restarts, lost frames and bounds, tied labels, hubs, late towers, a change of rules and a split.
Asleep or awake, the verdicts are the same but for where spans are cut, and each violation comes after the same entry. A replica on four cores that is restored at random gives the same bytes.
Few of the oracle's processes are busy, so it was also run once with a lane for any that has two events, and passed.

## Skewed fleets

This was [replaced later](skew-windows.md).

A pair in a skew window stepped through every event, at about 8,000 instructions each, mostly to follow its dispute. But between skewed clocks nearly every message is early, and replaces the one before.
While neither clock is measured anew, no answer can end the doubt. So after one early message the pair goes to the last on the same two clocks, if its HLC shows that nothing newer had been heard.

With disputes changed in place, and early stamps sought by sender, the whole judge went from 21,400 to 7,300 instructions on `spread`, and from about 27,000 to 11,900 on `skewed`.
It gains nothing with short frames, but a loaded node asks for long ones. In single runs on 3 × 2 cores, which also differ by other work of the same hour:

| `--rate 1200 --channels 4096 --spread 14ms --network` | Before | After |
|---|---|---|
| 300 towers | Fell behind, with a p99 of 5.1 s | p99 80 ms |
| 1,000 towers | | **Still not held:** 540,000 of 1.2M a second, and 657 MB |

One thing does depend on it. After a relay's events are lost, how long a pair suspects a chain through them depends on which receipts of that process any pair has searched. That already varied with the order of work.
Two such doubts differed, by 0.5 to 10 ms, so that test loses no frames in its skewed fields. Another does.

## An independent test

**The basis.** In 50 fields, no clear span that counted as measured held an event without good bounds. A span is measured only if all of it is, so the cuts matter a little:
asleep, the measured time was from 0.8% less to 0.8% more. The test now checks both, and each violation's basis.

**Folds.** Which violation begins a fold depends on the order of turns, so three storms of six differed asleep and awake. `TestPairsThatSleepInFoldsHideNothing` therefore compares them with `fold: false`, and with a replica.
A fault planted in each of these two places was caught.

**Lost relays.** 300 fields had clocks up to 14 ms apart, bounds over 5 ms wide, and five times the lost frames. With and without sleep and skipping, 58 predicates in 18 fields differed, each way.
In the time that only one run called clear, the true clocks were always within epsilon, the basis was `declared`, and no true violation was hidden.
Of 263,000 proofs, the same 22 were false in both runs. Each was `declared`, between clocks that broke the declaration.
Telling the receiver's summary of every receipt that lacks a relay, and not only a pair's first, removed some differences and made others, and was dropped. So the doubt's extent still depends on the order of work, which replicas share.

A few `measured` proofs were false too at first, by up to 13 µs where they were read. That was the field's fault: it bounded a drifting clock only at a frame's end. They went once its bounds held for the whole frame.

**Real nodes** shared three cores of a busy machine with their load. In each run, nodes were restarted after SIGTERM and after `kill -9`. No verdict was wrong, and no replica repaired itself.

| Load, in towers × changes a second | Besides | Result | All verdicts, read from each node |
|---|---|---|---|
| 16 × 1,200 | New rules, a split, a paused tower | None missed, p99 565 ms | The same |
| 49 × 2,000 | The same | Overloaded: 11,885 of 80,354 had no verdict within 10 s | The same |
| `verify`, 16 × 800 | 8 pauses, and 8 drifts, of which 6 passed epsilon | No promise broke | The same |
| 25 × 1,200, `--spread 14ms --network` | New rules | None missed, p99 54 ms, 48% uncertain | The same |
| `storm`, 16 towers | New rules | None missed, p99 136 ms | The same |
| That, twice | A new rule that every overlap passes by index and then fails | None missed, p99 3.1 s and 149 ms. A build from before sleep missed 4%. | The same |
| `storm`, 36 towers | The same | Overloaded, and the referee gave up | Not comparable: the new rule was still being judged, and reads were cut at 40 s |

## What failed, and wrong guesses

- **That a visit could be made cheap enough to need no sleep.** It was guessed at 400 instructions, and came out at about 1,800. Some 25 small calls, their bounds checks and their spills were most of it.
- **That a sleeping pair needs its cursor kept up to date.** Much design went into writing it back unseen. Leaving it behind was simpler and safer.
- **Keeping the probe loop's state in memory,** to spare it registers, added 9% to its instructions.
- **A prefetch call for each neighbour** cost about 100 instructions an event on `brisk`. Plain loads in one short loop do the same for a fifth of that.
- **The test's restarts were all refused** at first, for want of a key frame, so its towers only fell silent. It now checks that every frame is saved.

## What is left

- **With wide bounds, candidates are the cost.** On a real node with `--network`, the screen took 19% of the time, and a third of that went to finding the direct message that settles nine candidates in ten, mostly in cache misses.
  A join that began at the last event that each opening had heard of would never find those. By estimate it would save 5% of a node. Leads from the last few frames, in place of a whole chunk's worst, would save 2%.
  [Both were tried later](cost-of-a-candidate.md), and the first cost more than it saved.
- **A violation's turn** takes about 4,500 instructions besides the four tests, spread over 30 functions.
- **Backlogs gained nothing.** Their pairs wait for relays, stay awake, and already took long slabs.
- **Large `pairs` groups and idle fleets** already had no visits, and are unchanged. A raised pair still joins all its events since its last alert, which is 7% of `clique`.
- In a skewed fleet, chains are still followed while saving, on one core, which is 14% of a node.
