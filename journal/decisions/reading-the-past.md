# Reading the past without the judge

## The problem

`/v1/processes`, `/v1/state`, ranges, exports, backtests and `explain` all read events through the old judge's tracks, under the shard's lock.
A read that came to a chunk on disk was put off and [tried again](readers-and-the-lock.md). On [the new judge](one-shard-two-judges.md) those reads failed.

## The decision

A chunk's memo is the head of one of the judge's pages, so the chunk alone gives each event the label, clock and state that the judge gave it.
A question takes the lock once, for a snapshot of each process's index. Package `pages` answers from that. If a chunk expires meanwhile, that process is asked about again.

| What no chunk shows | Where it is |
|---|---|
| That the shard gave up on a process, or that its name was contested | `senders.Marks`, until the events that they concern expire |
| The head of a chunk that an earlier release wrote | Package `memos` makes one from its memo |

| Option | Why not |
|---|---|
| Read the judge's own pages | Readers would wait for the disk under the lock again, and the engine would need six more methods. |
| Put seals and contests into memos | A contest reaches back over chunks that are already written. |
| Rewrite old memos at the takeover | That is a pass over all history, in an upgrade that must not stop saving. |

These are microseconds a process, over 200 towers with 10 s of history, in three alternating runs on a busy machine.

| Question | Old judge | Pages |
|---|---|---|
| States at an instant | 147, 153, 210 | 199, 116, 221 |
| The plan of a range | 397, 311, 710 | 394, 251, 491 |
| Lives | 197, 35, 48 | 127, 188, 252 |

The old judge kept the chunks at both ends, and pages keeps none between questions. Lives now reads one chunk and not two, which was not timed.

## An export carries the follower

The old export summed up a clock's past as pieces of evidence, and each kind had its own way to be lost or counted twice. Two of the last release's wrong answers came from that.
A follower is about twenty numbers, so the export now has it whole, and the judge goes on as if it had read everything.

`explain` leaves out the middle of a long state. I first gave the follower only to a trace's first event, and an early message in the part left out then made `check` prove what the cluster had not.
So `doubt.clock` counts on any line, and every read that begins midway has one.

## Old memos

They hold some sixty numbers of the old estimator, of which the reader keeps the label, the state in force with its bounds, the offset, and what spoke against the clock.
It was compared with the old judge's own reader on 18,509 memos: 1,402 from killed folders of the first four releases, and the rest from 204 stories of bad clocks. None differed. The test keeps 110.

Old chunks are labelled by the new model, each from its own head. So a state or range from before an upgrade may be dated a little differently from the verdicts of that time, where a clock was in doubt.
The last event before such a chunk has no bounds, since the memo lacks them. A memo that came from another shard in a handoff starts with a sign of skew, since a handoff exists only where messages left some doubt.

## What the tests found

| Test | Result |
|---|---|
| `/v1/state` against true time, on 200 seeds of each of 30 worlds | No wrong state |
| Backtests and exports against the live verdicts, on 25 stories of each of 17 kinds of clock | After a leap had dragged the HLCs, a walk ran off the start of the export, and a violation became `relay`. Walks now end by the dates there. In one history `check` withheld proofs by epsilon that the cluster gave, because a file names the sender of an early message. |
| A history that sent an early message | Its state was `proven`. I had taken "the receiver is skewed" to explain the pair's `skew`, but either end may be the wrong one. Now each unbounded partner of a dragged process is in doubt, though only one of them sent the message. |
| `backtest_clears_a_slow_clock.py`, `backtest_doubt_never_ends.py` | Both pass. |
| `explain_runs_past_a_change.py`, `late_stretch_cites_ended_states.py` | Both stop at a resend from before a seal, which is now refused. With no seal, both pass. |

## Tests with a new right answer

| Test | Now | SPEC.md, section 12 |
|---|---|---|
| The case `hour-long-step` | One answer, for a cluster and for `check` | "Only measured bounds can clear such a bystander" |
| An export of a second file given to `send` | Proves by epsilon. The same events posted live do not. | "Epsilon proves only in a history, which is a file given to `check` or `send`... That is never guessed." |
| An export after a leaver's early message | Has the drag, and not the witness's name | "Nothing is remembered for a pair" |
| The state of a dragged process's other partner | `skew` | The same |
| Members that close with a late frame | The freeze is 900 ms, since bounds of 25 ms now leave no doubt. `check` and the cluster must agree. | "Time that a late frame leaves in doubt is `clear` only by its bounds." |
| A late violation across a dropped edge | The resend from before the seal is refused, and a later one is explained. | "An event that can no longer be judged... may be refused instead" |
