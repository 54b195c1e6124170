# Events that arrive after the monitor has moved on

The third [closing check](../measurements/first-five-checks.md#found) left four faults with one shape: a predicate ended, or was given up on, and saved events from its time came afterwards.

## A process that begins before a change, and is saved after it

We had blamed patterns, and the docs advised naming such a process in full. The first test showed that this did not help. A change retired any predicate with a
process that had saved nothing, under every kind of rule. With a change set for tomorrow, a process that began today went unjudged until then.

| Option | Verdict |
|---|---|
| Keep those predicates running | The least code. But each change before the processes start would add a whole set: 2M predicates for one `pairs` rule. And a pattern has none to keep. |
| Keep whole old rule sets | A topology that grows by one tower at a time would be kept once for each tower. |
| Keep a short record of each such predicate, and each replaced group that has patterns | Chosen. A newcomer's first event turns the groups into records, and the records into predicates, ahead of their later versions. |

They are bounded by number, not by the age of the history. A pending change may outlive the history of the day on which it was made, and without `--retain` nothing would expire.
Old versions used to have the lower slots, and `install` relied on that to find the newest. The registry's test caught it.

A shard copies a new foreign process only if the newest rules need it. To do so for older ones it would have to poll every home for matching names and their first times, or
copy every match for good. That is not built, and is a documented limit.

## A change that was put off

A predicate that had begun, and decided nothing, was excused only if it stood at the start of the *newest* rules. With two changes pending, one that waited for the earlier
counted as having decided up to there. Whether it had begun depended on the registry. It is now compared with its own start.

## A hole between two gaps

A pair whose processes were both given up on retired as soon as its rule changed, wherever it stood. Covering the rest as a gap at once would publish tomorrow's time today, and
put off every earlier change. It now waits, and ends in a gap once some other predicate has decided past its end.

## Copies that lag

A shard took a lack of copies for silence. We considered giving up once the home has nothing newer. But the home would then go on saving that incarnation's late events, which the
copy had sealed. So the waiting shard asks the home to seal the process, by the home's own count of its silence, and follows. That costs one kind of log item, and a call only while a process is overdue.

A full disk still overrides this, 5 s after the question brought nothing. A healthy relay, which is silent only because nobody copies it, is copied by the same question, and so is no longer sealed.

## A return into a published gap

Late events of the sealed incarnation are refused, so they break no promise. A *new* incarnation's are saved, whatever their time, and those in the gap were never judged. That broke P3.

| Option | Verdict |
|---|---|
| Refuse an incarnation that begins in a published gap | A partner is nearly always a few milliseconds ahead, and a slow clock would be refused for ever. |
| Report them in the pair's own timeline, at the gap's end | An hour of violations would share one `from`. |
| Sweep that time again as `RULE/via/PROCESS` | Chosen. Filters, alerts and `explain` already know such names. |

The oracle used to excuse any violation missed after giving up. It now excuses only a pair that was published as `uncertain` for a relay, and it found these in the new code:

| Found | Cause |
|---|---|
| A missed pair, at a second return within epsilon | The first sweep was cut by time. Each now answers for a range of positions. |
| A violation in a clear span | To keep two returns in order, we raised `from` past the earlier end. It is now lowered to that end instead. |
| A second return was never judged | It queued behind the first, which waited for a restart that it did not need. |
| A repeat | Several openings shared the gap's last label, and the pair had swept only some. |

Both worlds with ends then passed seeds 700 to 3,699. An `all` rule is not swept again, since it owes witnesses only for time that it calls clear.

## Changes, seals and expiry together

The oracle's executions keep their rules and their history, so a review added random stories that mix all three. They found:

| Found | Cause |
|---|---|
| A violation in a clear span, for a pair | It began at its partner's oldest kept event, a heartbeat, and never matched the interval that was open there. |
| The same for an `all` rule | History expired while one member was unseen. The predicate noted that only if every other member had begun. |
| A return was never judged in full | The repair for a second return dropped the first whenever the partner was between incarnations. It now does so only if the second begins near the partner's end. That case remains, since otherwise the second would wait for a restart that may never come. |
| A second return was held up | The first had nothing left to judge, and waited for one more event of an idle partner. |

## `check` and the cluster

Both differences come from the order of arrival, which an export does not hold. To match, the cluster would have to wait without limit for a restart or a relay, which breaks P3, or
`check` would have to withhold a proof that it has. Both answers are true of the events, so they stay.

## The outside checker

It no longer excuses a violation for lying in a gap. The runs had four cores of a busy host, 30 or 40 s of faults, and a `-rate` of 300 or 500.

| Seed | Shards | `max_silence` | Result |
|---|---|---|---|
| 510615, 620103 | 1 | 1 h | Held. A first run of 510615 was stopped by our own time limit, in its last comparison. |
| 530715, 620104 | 4 | 1 h | Held |
| 620101 | 1 | 3 s | Held |
| 510605, 620102 | 4 | 2 s, 3 s | Held |
| 620105 | 4 | 2 s | Failed. Two HTTP towers were sealed 2 s after the cluster came back from a kill of all nodes, and the checker cannot restart them. |

In that run the two had saved nothing since the kill, and we first took the seals to be by the rule. A trace of every request showed otherwise: the senders had one open all along.
Leaders were elected 0.6 s after the restart and replayed their logs for 1.1 to 1.4 s more, in which nothing could be saved. Their ticks counted that time, because
replaying looked like applying. Log time now runs only once the leader serves. That was not enough on four shards: one served 2.5 s before another, and a node lets
nobody in until all of its own do. So it also stands still while the leader's node replays another shard, unless frames show that some node is letting senders in.
Eight kills of all nodes in a row then sealed nobody who was sending, where the second or third had before. The seed held too, at a `-rate` of 400.
