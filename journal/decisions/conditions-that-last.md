# Conditions that last

## The problem

A rule could not say "for 20 ms". Filtering on `overlap_ns` had found 3,895 of 8,756 such violations, since it is reckoned when a violation begins.
And five pairs with a standing clash gave 87,944 violations in 80 s, because another field kept changing.

## Where the mechanism sits

Only the last of these was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Merge each process's equal states first | Equal for what? `a.ch == b.ch` holds across 3 to 4 only if both move, and a count's members take turns. |
| Filter published verdicts | They lack clock bounds, and an `all` rule cites only some witnesses. Each short stretch would also leave two spans. |
| Read the events back once D has passed | History would be held for D, which may be days. |
| A tracker between a predicate and its timeline | Chosen |

The predicate judges as ever. From its first witness or doubt, what it would publish goes to `stretch.Tracker`, until that holds nothing.
The start of a stretch is kept as `track.Moments`, which is bounds and no events, so its history may expire.

## Two lengths

How long it **may** have held is taken from its ends. How long it **surely** held starts again at every possible break.

The first idea was to join witnesses whose possible times overlap. That is wrong: a process that is false for 0.1 ms surely broke the condition, though epsilon is 5 ms.
So a pair's witnesses are squares in the grid of both sides' intervals, and join by a side, or by a corner if both changes may be simultaneous.
A bounding box around the squares would be simpler, but with four channels and no bounds a box hardly ever stops growing, though no path runs through it.

A group has too many witnesses for that. The tracker sweeps its members' weights, of which `all` is the case that needs everyone.
The stretch ends at an event where even the greatest weights that the others can have had are too few. That test is made for each event alone, so it can join what no one timing joins, which costs only a `possible`.
The proof relies on weights that only fall, and looks for replacements only when too little is left. A test of all members at every fall would cost 600 times as much at the model load.

## Waiting for a proof

Two processes that hop together for ever are never proven, and their stretch never ends. It is published as `possible` 5 s after D has surely passed, to meet the 10 s promise.
A proof after that is lost, since a stretch has one verdict. A file has no such deadline.

## Reports

A violation lasts until the next verdict, and all of a proven one counted towards `violated_least_ns`. A stretch with hops may have lapsed at each, and that is not known when it is published.
So the next verdict carries `Held`, the longest time that was surely unbroken. A sum would be tighter, but could not be cut by a report's range.

## What the oracle found

It merges true times, and shares nothing with the tracker. Some hundreds of seeds in each of about 50 worlds, with all kinds of rule, found these in the first version:

| Fault | Cause |
|---|---|
| 17 ms that held was `clear` | An `all` rule passed over openings that keep it true. One was a restart at the same label, which ended the stretch and began no other. |
| A stretch after a change of members was `clear` | A count's witness still stood, so none was reported |
| Verdicts depended on batching, in 22 of 53 worlds | Chains through relays were used if they happened to be saved. Waiting would have to be possible in the middle of every step, so only direct messages count. |
| A proof was missed in a standing clash | The open intervals matched, but a message refuted them, and that was taken for a break |
| A doubt of 1 ns ended a violation | A near miss within a published stretch got its own verdict |
| A count reported a stretch twice | A witness came later by its labels, though it was over by then |

The fix for the missed proof first made **false proofs** in over 20 worlds, and was caught before it was committed. It took a heartbeat before the opening for the close of the partner's interval.

The oracle missed one kind of false proof: an `all` rule's stretch kept clear of a change of members only by labels, and a joiner on a skewed clock could lie within it.
That was found by running the detector's other tests with a `for` added to every rule, and reading those that failed.

Two things were left. With over 1,000 seeds a world, the order of arrival still regrouped near misses in one story, and in several with live restarts.
And beside a doubt, under epsilon of a true stretch can be `clear`, where the states that are in force by their labels are no violation. A rule without `for` covers that time alike.

The benchmark's referee then called 76 of 272,384 verdicts wrong, as proven with intervals that had missed each other. They were the first intervals of stretches that did last. The contract asks for the first, so the referee was changed to test the stretch.

## An independent test

On three real nodes, stretches of 30 and 45 s got one proof and one alert through a split, a change of the topology and of other rules, and a `--retain` of 3 s. So they did through [upgrades](handover.md#an-independent-test).
Six faults were found, all beyond the oracle's longest `for` of 400 ms or outside what it asks for:

| Fault | Cause | Now |
|---|---|---|
| A `for` of over 83 minutes was never proven without `offset`s, nor any without bounds under an epsilon of over 5 s | The proof needs D, drift and epsilon, but the wait ended at D and 5 s | The wait includes them. At 720 h that is 43 minutes, but the only verdict would otherwise be one that `--alert-proven-only` ignores. |
| 7 s of a `for: 4s` got no verdict after one process died | The wait for a proof was counted in labels, which had stopped | The patrol adds the silence |
| 38 s of a `for: 10s` was only `uncertain`, in a pattern whose members came and went | The stretch was forgotten at the leaver's last event, 1 ns before the change of members could carry it on | `possible` from 10 s on |
| The same under a count made six alerts, with a hold of 2 s | Each set of members waited 5 s for a proof that needed 10 | One alert |
| `check` passed an hour's log of a standing fault under `for: 2h` | The ends of the file were taken for the stretch's | A `gap` |
| `rules test` called a standing fault `clear` | A test ended 1 s after its last event | It goes on for the longest `for` |

The audit now excuses a clear span beside a doubt only if the rule without `for` has it too. 200 seeds of every world pass so.

The story in which the order of arrival matters is `TestBatchingChangesNoStretch/leaps -seed 1087`. A `possible` stretch within time that is violated already is left out in one order and published in the other.
With that pruning turned off, both agree. It stays, since the inner verdict would end the outer one.

## One stretch, two verdicts

`TestStretchesOfCountsAgreeWithTrueTime/change-midway -seed 589` found two `possible` verdicts for one true stretch of a count. The change of rules was the first guess, and had no part in it. The audit was right.
A witness is dropped if it was over when the last stretch ended. That end was taken from the last event swept, and only if a weight fell at it.
But while another member may stand in, the sweep goes on past the falls, and may stop at a heartbeat or a rise. A witness that a fast clock dated later then began a second stretch.
The sweep now remembers its last fall (`TestAStretchThatEndsAtARiseIsNotRepeated`).

Seeds 500 to 999 of every world, run to check that, showed two older faults of counts, in which a part of a true stretch was `clear`. All those seeds pass now.

| Clear time | Cause | Now |
|---|---|---|
| The last 13 ms of 81, under `for: 25ms` | Members came late, and a retrial took the time before. The rule's own search asked whether its first witness had begun earlier, but in a count another may have held until then. | A `gap`, if the witness is within epsilon of where the search resumes |
| Up to 3 ms just after a doubt, in three stories | Time between changes that a message orders against their readings was left to the stretch, but the doubt had ended that | `skew`, as without `for` |

## Thousands of seeds

Counts and sums with seeds 1,000 to 3,999 failed in 9 of about 45 worlds, for six reasons.

| Story | Seen | Cause | Now |
|---|---|---|---|
| `bad-restarts` 1839 | 15 ms under `for: 14ms` got no verdict | One member's trace had ended. The other's clock stepped after that, where no doubt was published, so none adjoined the stretch. | Under `for`, the doubts of members that run on are published |
| `slews-slow` 2897 | 4 ms of a stretch of 224 was `clear` | Once all members had ended, stretches were stopped at the end of a turn, even one that a search for chains had cut short. The next piece was too short. | They are stopped only at the members' end, under `all` too |
| `slow` 3346 | A stretch of 2 ms lay in `clear` time | The stretch before may have lasted until it, and so stood for its witness, but ended 6 ms sooner by its labels | A stretch covers the witnesses that it stands for |
| `bad-slow` 3679, `reported-step` 3997 | Under 0.2 ms of crossed changes was `clear` | They were doubted only right after a doubt, and a short clear span lay between | They are doubted whenever no stretch is followed |
| `unsteady` 3235 | Two verdicts for one stretch | A state took no time on a coarse clock, while the member that stood in was silent. That doubt has no span. | The audit allows it. But two *short* halves were `clear`, as a story made for that showed, and are now a `gap`. |
| `slews-slow` 2042 | 0.2 ms was `clear` before a member joined | Its label was later than its true start. The verdict names only the others, and is the same without `for`. | The audit allows under epsilon there, as beside a doubt |

`leaps -seed 1087` was not the pruning's fault. A direct message counts only once the event that sent it is saved, and that could come later. So the order of arrival could also cost a proof.
Believing the stamp at once would let a false one prove. Counting only messages whose sending is surely saved would lose those that order events against their labels, which are the useful ones.
So a pair that follows a stretch waits for that event before it steps. It needs the sender's next frame within epsilon anyway.

`long-wide -seed 80` differed for another reason. An opening that a later chunk carries has no stamps, so its message counted only if no chunk had ended since.

5,000 seeds of each world showed two more differences, in doubt about clocks. The audits passed those stories.

| Story | Cause | Now |
|---|---|---|
| `leaps` 2192, 3626 | A chain from a leap arrived after a later, timely message. A search that was kept from that receipt passed over the older stamp, and a fresh one found it. | None is kept while the origin is on a bad clock that has stepped since |
| `hedges` 4804 | Offsets may end a dispute if a clock was only roughly known at the message. That was worked out when the origin was saved, by when the receiver had recovered. | It is taken from the receipt |

## Cost

All on a shared, busy machine.

| | Without `for` | With |
|---|---|---|
| `bench --rule lasting`, p99 at 1.2M/s, in four alternating pairs of 12 s | 77, 93, 51, 75 ms | 71, 107, 57, 94 ms |
| The same for the first version, once | 30 ms | 47 ms |
| `BenchmarkTowers`, ns an interval: `lasting`, in which half the violations last | 278, 293, 299 | 406, 440, 363 |
| `fleeting`, in which none does | The same | 381, 336, 350 |
| `check` of five standing clashes among 600 towers: 60,000 events | 0.28 s, 998 violations | 0.20 s, 5 |
| The same for 80 s: 4.8M events | 6.3 s, 80,762 violations | 4.0 s, 5 |

Rules without `for` took 308, 328 and 280 ns an interval before the change, and 313, 284 and 332 after.

After the first version, a short stretch that surely ended no longer waits epsilon for a doubt, and a verdict's intervals are no longer allocated. Their gain was lost in the noise.

An `all` rule that stands over 600 busy towers (`lastingwide`) took 2,600 ns an interval, most of it to find another witness at the end of each chunk. Without that it takes 970,
which is still a little behind 1.2M/s. A pair's standing clash is judged at every change, and cannot fold.
