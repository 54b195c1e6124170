# A sealed sender resends its buffer

## The problem

A sender that was cut off for longer than `max_silence`, or than the disk had room for, came back with every event in its buffer. It was told `sealed`, dropped them, and began
again with its current state. The judge could already search the gap of a process that returns with old events, so the only thing that lost them was the client.

## Options

| Option | Verdict |
|---|---|
| Reopen the sealed incarnation | No. Other shards have copied the seal, and pairs that waited for it as a relay are settled on it. |
| Keep the seqs, under the next number | An incarnation starts at 1 with a key frame, in every reader. |
| Resend only what follows the last stamp given out | Safe, but a process that sends messages all the time would keep nothing. |
| Resend all, numbered from 1 | Chosen. |

A stamp that others hold keeps the sealed number and a seq past its end. Nothing can ever be saved there, so it cannot name a wrong event. It counts as a lost relay, and what it could decide is `uncertain`.

**A wrong guess:** that the judge needed no change. It passes over an unsaved event whose HLC is no later than the end that it searches for. In a handover the stamp names that very end, so the HLCs are equal,
and the clean handover was a `possible` violation. An equal HLC of the same process now counts. `TestAHandoverThatIsResentAfterASealIsNoViolation` failed before that.

## The state in force

A new incarnation has no state until an event gives one. The case that matters most is a process that stays leader while it is cut off, and whose buffer begins with heartbeats. So the first resent event repeats the state.

Python keeps that state beside each queued event. The Go SDK has only encoded frames, which decode from their key frame on. To decode each frame as it is acknowledged would put that work on every event.
It copies the saved bodies instead, back to the key frame, and the last earlier chunk that has a state. They are decoded only at a seal. That is a few KiB a process, and a key frame now also follows each 256 KiB, to bound it.
Only the frames up to the next key frame are encoded again, since a body has no numbers.

With `max_silence: 5s`, two of eight senders were cut off for 16 s. Of 1,680 violations 1,270 were reported before. Afterwards there were 1,693 verdicts: a violation that spans the seal is reported for each incarnation.

A buffer is still dropped if the cluster has lost the events before it, as after a restore, or finds its start too old.

## An independent test

It compared each verdict with the senders' own record of true time, on three real nodes.

- **The 13 extra verdicts are true.** They appear only if the cut falls inside a clash, and are the 13 pairs of the two senders. The state is then two saved intervals, one in each incarnation, and no two verdicts cite the same. With the cut between clashes there were exactly 1,680.
- **Stamps.** Four Go senders passed a lock, directly or through one or two relays, with a true overlap at every seventh turn. Holders, relays or both were sealed, on one to three shards, with and without `--ask-relays`.
  In six runs all 408 true violations were reported and no handover was. Handovers that passed a resent event stay `uncertain`, as can a true overlap that is briefer than the bounds: 14 of 23,147 in a run with messages among 120 towers.
- **Python,** under an `all` rule, stayed leader across one seal and handed over across another. 145 of 146 violations were reported, none falsely, and the other lay in `uncertain` time.
- **A resend is judged only against what is kept.** After a seal for `max_silence` that was all of it. After one at the limit much of the others' history had expired, and that time stays a `gap`.

The search at a relay's home had the same fix as the walk, and no test. `TestARelaysHomeHandsOnTheStampOfAResentEvent` fails without it.

## On the new judge

A sealed gap is no longer searched again, so [only the part after it](expiry-on-the-new-judge.md#a-resend-into-closed-time) is resent.
