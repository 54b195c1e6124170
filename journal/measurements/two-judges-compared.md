# The two judges on the old tests' stories

The old judge's 847 tests hold most of what was learnt about hard cases. They are Go, and many reach inside the detector, so they cannot run on [the new judge](../decisions/new-judge.md).

## Porting them

| Option | Verdict |
|---|---|
| An adapter under the old rig | Not built. The tests' own checks are the old answers, and would go with the old package. |
| Rewriting each by hand | Not tried: there are too many. |
| **Recording what each test gives its detector** | Chosen. A hook wrote each frame, tick, seal, contest and change of rules as text, with the old transcript. |

That gave 1,981 stories, at most 40 from one test. 482 more used shards, expiry or restores, or had over 20,000 events. The 1,688 of up to 3,000 lines, from 436 tests, were played on the new judge.
The folder had 852 more whose names begin with a dot, which `classify.py` passes over. Their differences have not been read: one test, of offsets that a message contradicts, has `clear` in place of a `possible` violation.
`experiments/two-judges` has the recorder and the comparison.

`internal/testbed/scenario` keeps 414 short ones, from 300 tests, with loops found mechanically. Their transcripts are the new judge's. 62 differ from the old by more than is listed as alike below, and say how.
A story was left out if its difference was a bug, or had no single reason. Transcripts were compared by program, and a sample of each kind of difference was read; the labels are model-labelled.

## The differences

609 stories have the same transcript. 265 are alike: spans end within two epsilons, or a group cites other witnesses for the same time. The other 814 have one or more of these.

| Difference | Stories | Tests | Why |
|---|---|---|---|
| More `skew`, which may hide violations | 299 | 72 | Two signs of skew make time uncertain. A fast clock drags others' HLCs, and only measured bounds can clear such a bystander. |
| Less `skew`: violations, or `clear` | 268 | 56 | Each run's clock comes from its own process. With one sign, violations are reported and `clear` rests on bounds. No chain is searched, and nothing waits for a later measurement. |
| Less `gap`, or no `error` | 193 | 55 | An `all` rule is `clear` while one member rules it out, as a count is. A return ends a gap that is not yet published, where the old judge used a late verdict. |
| Time that only one judge covers | 169 | 55 | Spans end within the clocks' uncertainty, and at corrected times. A change of rules applies from what is already judged, if that is later. A leaver lingers for the reach, and not four epsilons. |
| A proof is lost | 76 | 29 | Epsilon proves only in a history, and not beside a doubted clock. `for` needs a chain of proven witnesses. Some are faults of the search: see below. |
| A proof is gained | 34 | 19 | An offset is believed unless its own process contradicts it. A history is never guessed. A stretch goes on when members change. |
| More `gap` | 33 | 15 | A gap is widened. A count's time without a late member stays a gap, and its verdict is late. |
| A violation lies in a `gap`, unreported | 29 | 15 | Time from before a seal, or from rules that are no longer kept, stays a gap. The shard must refuse such events. |
| `possible` where it was `clear` | 18 | 11 | A count's witnesses within the reach make one stretch, and a member that joins or leaves within the reach may be missing. Both are safe. |
| `clear` where it was violated | 18 | 6 | Three are changes of rules that now apply later. Two are dated differently, within skew that is published beside them. One is a stretch that was truly too short, and that a fast node had timed. |

Two changes that a message orders against their times leave under epsilon of `clear` between two violations, where the old judge said `skew`. A span's ends are dated only to within the clocks' uncertainty, and each violation has its own verdict.

**The price that matters most:** a fast clock that only sends, and that nothing measures, looks like a good one. In a history it gives false proofs by epsilon, in three tests' stories. [`check` withholds those](../decisions/check-on-the-new-judge.md#what-a-file-knows-and-the-judge-does-not). A shard will not.

As files given to `check`, 1,315 stories have these exit statuses. The rows are the old ones.

| | 0 | 1 | 3 |
|---|---|---|---|
| **0** | 75 | 9 | 15 |
| **1** | 5 | 719 | 49 |
| **3** | 21 | 72 | 292 |

The other 58 are errors in both.

## Bugs that the comparison found in the new judge

| Story | Fault | Now |
|---|---|---|
| Both clocks are set back at a restart | All the new run had one label, and no verdict. | Fixed: uncertain |
| One reading is an hour ahead | The rest was dated past the partner's end, and a true violation was `clear`. | Fixed: uncertain |
| A stamp contradicts its event, or names a lost one of the partner | A handover was `possible`. | Fixed: `relay` |
| A member joins just after an outage | The outage was `clear`, though a message showed the order. | Fixed |
| A stretch meets a gap of unknown length, the end of a trace or a change of epsilon | It was `clear`. | Fixed |
| A returning run has a bad clock | It hid the earlier run's last violation. | Fixed |
| A new rule begins just after a member has left | A false proof | Fixed |
| A sum's member is late twice, under `for` | The stretch was lost. | Fixed |
| A pattern's member leaves just before a listed one returns | A `possible` violation was lost. | Fixed |
| A listed `all` whose members share no time by their labels | An overlap that only wide bounds allow has no verdict. `check` says `gap`. | Open |
| A count under `for` has a member with no bounds | It may take the place of one that proves the stretch, which is then `possible`. | Open |
