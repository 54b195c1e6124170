# What became of the fourth release's known faults and limits

At 29ccf4dc the journal, the manual and the tests admitted 81 faults, leads and weak checks. They are K1 to K81 here. The lines of [the limits](../../docs/limits.md) (L) and the exceptions in [the promises](../../docs/promises.md) (E) follow.
The outcomes were read from the journal and the tests, by a model that made none of the fixes. Most cases were not run again for this table.

| Outcome | Meaning |
|---|---|
| Fixed | The entry names a test that shows the fix. |
| Does not happen | The case was forced, and the answer was right. |
| Unknowable | Two executions leave the same evidence and need different answers, and a second reader agreed. |
| By design | The specification asks for it, or promises nothing else. |
| Known issue | [The README](../../README.md#known-issues) lists it, and its test is expected to fail. |
| **Not settled** | None of those. A fault that merely did not show again is not settled. |

| Row | What | Outcome |
|---|---|---|
| K1 | A healed partition overwrites a forked copy | Fixed: [healed-fork-overwritten](healed-fork-overwritten.md). |
| K2 | After `trust-disk`, a crashed replica drops acknowledged events | Fixed: [crashed-absentee-drops-events](crashed-absentee-drops-events.md). |
| K3 | An early release's fork passes for one history | Known issue: [old-fork-unseen](old-fork-unseen.md). |
| K4 | Two snapshots are put back while the third replica is away | Unknowable: [two-old-backups](two-old-backups.md). Fixed for a follower that is rolled back with its memory and hears its leader: [memory-rollback-unseen](memory-rollback-unseen.md). Fixed for such a leader too, unless one follower has missed all that it forgot, which is unknowable. |
| K5 | Damage stops a shard's only copy for good | Fixed: [damage-stops-shard](damage-stops-shard.md). One that was split off must be restored again. |
| K6 | Old clients mishandle a resend of expired events | Known issue: [old-clients-and-expiry](old-clients-and-expiry.md). |
| K7 | A second restore has the first one's identity; archives from across a move are older | Fixed: [second-restore-same-identity](second-restore-same-identity.md). What no archive holds is L21. |
| K8 | A checkpoint's sync fails; a bit flips in the proposer's memory | The first does no harm: `TestACheckpointWhoseSyncFailedIsWrittenAgain`. **Not settled:** the flip, which was not tried ([saved-verdicts](../decisions/saved-verdicts.md)). |
| K9 | A node's stopped or crawling clock misorders events | Fixed: [node-clock-stops](node-clock-stops.md). |
| K10 | A count's early witness lasts too long in history | Fixed: [early-witness-lasts](early-witness-lasts.md). |
| K11 | Senders that are all slow give false proofs | Fixed: [slow-clocks-pass-for-a-history](slow-clocks-pass-for-a-history.md). The rest is L12. |
| K12 | So does a backlog that is cut into requests | Fixed, by the same. |
| K13 | All prompt nodes pause together | Unknowable if nothing ran on. Fixed where a far node did: [two-nodes-pause](two-nodes-pause.md). Known issue: the last case of [lone-node-pause](lone-node-pause.md). |
| K14 | Skew just over epsilon is `clear`, and shown skew lapses | The lapse is fixed: [measured-skew-lapses](measured-skew-lapses.md). Skew within the bounds' width is unknowable: [clock-limits](clock-limits.md). |
| K15 | A count's witness is in `clear` time, or left out | Fixed for a known member: `TestASilentMemberMayReturnWithWiderBounds`, [second-witness-of-a-relay](second-witness-of-a-relay.md). Unknowable: [unknown-member-in-clear-time](unknown-member-in-clear-time.md). **Not settled:** a relay that comes after a listed group has changed. |
| K16 | A count joins a real break under `for` | Fixed: [count-handovers](count-handovers.md). |
| K17 | An older holder of a name gets no correcting `gap` | Fixed: [k4-two-holders](k4-two-holders.md). The first `clear` is L9. |
| K18 | A fast steady clock hides skew | Fixed: [fast-steady-clock](fast-steady-clock.md). **Not settled:** one that is unevenly fast, and has only wide bounds. |
| K19 | `clear` time lies inside a true violation | Fixed: [count-handovers](count-handovers.md). A span's edges are unknowable: [limits-of-groups](limits-of-groups.md). |
| K20 | Long walks trust bad clocks, and rationed searches spare a false `offset` | The first does not happen: `TestALongWalkUnderDraggedHLCsFindsTheHandover`. Known issue: [long-chain-spares-offset](long-chain-spares-offset.md). |
| K21 | A lopsided path ends doubt; a new `all` rule compares too few clocks | Fixed: [slow-message-ends-doubt](slow-message-ends-doubt.md), [new-rule-trusts-skew](new-rule-trusts-skew.md). |
| K22 | Reports miscount late verdicts | Fixed, though a long idle predicate's late violation may only widen the bounds: [late-verdict-miscounted](late-verdict-miscounted.md). |
| K23 | A range with no note gains a violation | Fixed for a count's witness: [witness-missing-by-time](witness-missing-by-time.md). Late violations under `RULE/via/NAME` are by design. |
| K24 | At a handover a fold cites again, a change's date moves, or a split's gate is wrong | Fixed: [fold-cites-again](fold-cites-again.md). Known issue: [change-date-moves](change-date-moves.md). Fixed: [gate-from-faulty-judge](gate-from-faulty-judge.md). |
| K25 | An upgrade keeps a wrongly ended dispute | Fixed: [old-dispute-stays-ended](old-dispute-stays-ended.md). |
| K26 | A shard left out by `--without-shard` keeps the old rules | Unknowable: [cut-off-shard-changes-late](cut-off-shard-changes-late.md). |
| K27 | False offsets, unmeasured slow clocks and small breaches of `max_drift` | Unknowable: [clock-limits](clock-limits.md). |
| K28 | Four faults of alerts | Fixed: [receivers-swap-states](receivers-swap-states.md), [own-alert-never-resolves](own-alert-never-resolves.md), `TestTheSeriesOfLostTimeStartsAtZero`. **Not settled:** the corners that those two entries name, and a forgotten name's `lost-events` where no node has restarted ([alerts-without-a-quorum](../decisions/alerts-without-a-quorum.md)). |
| K29 | `explain` outlasts an edge; two topology lines are misread | Fixed: `TestAViolationIsExplainedOnlyUpToTheRemovalOfItsEdge`, `TestADecimalCommaOrANumberSignIsNotGuessedAt`. |
| K30 | Verdicts are over 10 s late at the model load | Known issue: [late-under-load](late-under-load.md). Its one test shows a costly rule, and none of the loads of K30 to K37. |
| K31 | Thousands of a `pairs` group crash | Fixed: [crashes-in-a-group](crashes-in-a-group.md), `TestMembersInTroubleTogetherCostByTheirNumber`. |
| K32 | A fleet of mostly bad clocks falls behind | Known issue, as K30. |
| K33 | A large group's backlog makes verdicts 43 s late | Fixed: [group-backlog-raises-all-pairs](group-backlog-raises-all-pairs.md). **Not settled:** the four cases at that entry's end. |
| K34 | 10,000 members join at once, and `Flush` hangs | Such joins are late, as K30. The hang is fixed: [early-return-raises-pairs](early-return-raises-pairs.md), `TestMembersThatReturnLongBeforeTheRestCostByTheirNumber`. |
| K35 | A member's troubles cost all its pairs | Fixed for most. Known issue: [crashes-in-a-group](crashes-in-a-group.md). |
| K36 | Six nodes under faults, or a long pause, are late | Known issue, as K30. |
| K37 | Other loads that are not held | Known issue, as K30. |
| K38 | A restart beside a dead node waits for an operator | Unknowable: [newcomer-restart-stops-shard](newcomer-restart-stops-shard.md). |
| K39 | An upgrade waits for a dead old node | Known issue: [shard-waits-for-old-node](shard-waits-for-old-node.md). Folders of 1.1 GB [were upgraded](../decisions/handover.md#what-is-left) without a fault, and this release keeps the entries' format. **Not settled:** larger disks. |
| K40 | Changing rules wait for a lost shard 0 | Unknowable: [held-without-shard-0](held-without-shard-0.md). |
| K41 | Two replicas skip a split's entry | Does not happen: in 3 of 3 such runs of 29ccf4dc on real nodes, the child ran by itself. |
| K42 | An entry panics on all replicas; an epsilon of an hour stalls | The stall is fixed: [same-instant](same-instant.md). To stop at such an entry is by design, and none is known: [panic-in-apply](panic-in-apply.md). |
| K43 | `check` is very slow on some inputs | Known issue: [check-is-slow](check-is-slow.md). |
| K44 | A worse p99 at 4M a second, and rising memory | `churn` does not leak: [late-under-load](late-under-load.md). **Not settled:** that p99, and the memory of `idle`. |
| K45 | A dead process, or last events, fill the disk | Fixed: [last-events-fill-all-disks](last-events-fill-all-disks.md). To keep undecided history is by design. |
| K46 | Reads by time hold up their shard | Fixed: [reads-by-time-hold-the-log](reads-by-time-hold-the-log.md). |
| K47 | Any send token can write as any process | By design: [security](../../docs/security.md). |
| K48 | All nodes share one key | By design, likewise. |
| K49 | Two checks left out security, alerts, Python, `poll`, expiry, disks and splits | Fixed: testers have since tried each. See [stalled-bodies](stalled-bodies.md), [presumed-counts-twice](presumed-counts-twice.md), [python-saves-twice](python-saves-twice.md), [poll-slow-answer](poll-slow-answer.md), [recent-events-expire-early](recent-events-expire-early.md) and [split-erases-group-totals](split-erases-group-totals.md). |
| K50 | Good clocks come into doubt on saturated cores | Fixed: [cut-link-taken-for-skew](cut-link-taken-for-skew.md). That the first runs had this cause is an inference. |
| K51 | Most nodes start on fast clocks | Fixed for `all` rules, and unknowable for mixed pairs: [slew-doubts-groups](slew-doubts-groups.md). The slow return is L14. Known issue: [backlog-in-a-slew](backlog-in-a-slew.md). A start ten years fast was forced, and all its violations were proven, dated by L14. That showed [lone-node-in-a-slew](lone-node-in-a-slew.md), which is fixed. |
| K52 | After an upgrade, `check` finds more skew than was published | Known issue: [old-clear-stands](old-clear-stands.md). |
| K53 | Good clocks stay in doubt | Known issue: [recovered-path-undoes-steps](recovered-path-undoes-steps.md). That a contradicted offset's honest end loses its proofs is by design. A slew away and back is fixed, and its seed is replayed: [k17-needless-doubt](k17-needless-doubt.md). |
| K54 | The order of work changes verdicts | A late close is fixed: [return-before-a-doubt](return-before-a-doubt.md). Which violation begins a fold, and how far a lost relay's doubt reaches, follow the order of work, which replicas share. Both were forced, and hid no violation ([calm-path](../decisions/calm-path.md)). A second reader agreed that the fold is by design. **Not settled:** the doubt. One execution has two answers, and since other pairs' searches decide, the number of shards may too. |
| K55 | A count's proof is missed, or comes too late | Fixed: [bystanders-spoil-proof](bystanders-spoil-proof.md). Partly fixed: [narrow-proof-spoiled](narrow-proof-spoiled.md). |
| K56 | Planned work was unfinished, and targets of speed were missed | Its faults are the other rows. **Not settled:** the targets, on which no work was done. |
| K57 | Eight violations were missed as a cluster formed | The referee is fixed: `TestASpanBeforeTheFirstViolationIsPlacedByIt`. It does not happen on one machine, with a simulated network and offset nodes ([missed-at-the-start](missed-at-the-start.md)). **Not settled** between real machines, though the same sign on the new judge is [reproduced and explained](missed-at-the-start.md#the-cause). |
| K58 | 31 s were `clear` under skew | Unknowable for a sender that is idle while it is cut off. With events, the time is `skew`. Both were forced ([outside-scenarios](../measurements/outside-scenarios.md)), and a second reader agreed. That the first span was this case remains an inference. |
| K59 | Four seeds of clock tests fail | Fixed: [kept-place-excuses-lateness](kept-place-excuses-lateness.md). In two the audit was wrong: [oracle-weather](../decisions/oracle-weather.md). Unknowable: 70310, in [closing-measurement](../decisions/closing-measurement.md). |
| K60 | Stray `skew` on good clocks | Unknowable after a frozen `poll`: [polling](../decisions/polling.md). **Not settled:** after cuts between shards, and at the disk limit. |
| K61 | Four old, untraced reports | **Not settled.** 52 violations of 56 did not show in 120 starved runs. The two that stayed `relay` ([old-reports-not-confirmed](old-reports-not-confirmed.md)) and the unanswered read were not run again. The subscribers that differed were a discarded prototype's. |
| K62 | P3 needs spare capacity, and starts late under `for` | Known issues: [late-under-load](late-under-load.md), [long-for-is-late](long-for-is-late.md). |
| K63 | In an upgrade, one judge saves verdicts with no second | By design, since verdicts must go on. It is not unknowable: [handover](../decisions/handover.md#a-judge-without-a-second). |
| K64 | `check` cites other witnesses than the cluster | By design, since a wider rule owes only enough witnesses: [limits-of-groups](limits-of-groups.md), [check-differs](check-differs.md). |
| K65 | A doubt of no length parts a stretch | Unknowable: [limits-of-groups](limits-of-groups.md). **Not settled:** that the order of arrival regroups near misses. |
| K66 | An alert lacks its cursor; least delays are learnt anew | Fixed, unless the verdict has expired: [alert-without-cursor](alert-without-cursor.md). Known issue: [least-delay-learnt-anew](least-delay-learnt-anew.md). |
| K67 | A proof through a late relay stays `possible` | Unknowable if it is 10 s late, and the wait of 5 s is by design: [late-relay-proof](late-relay-proof.md). |
| K68 | A full shard seals a sender that every request names | Fixed: [refused-sender-sealed](refused-sender-sealed.md). |
| K69 | Seven expected failures became limits | Unknowable: [offset-does-not-end-lead](offset-does-not-end-lead.md), [drifting-nodes-slow-path](drifting-nodes-slow-path.md), [restored-shard-skips-rules](restored-shard-skips-rules.md), [upgrade-loses-listed-gap](upgrade-loses-listed-gap.md). **Not settled,** since they show no two executions: [close-dated-late](close-dated-late.md), [right-in-two-steps](right-in-two-steps.md), and the large group of [old-split-loses-verdicts](old-split-loses-verdicts.md). All give `uncertain`. |
| K70 | Eleven checks of `test/blackbox` were eased | Five excuses are removed: [checkers-excuses](../decisions/checkers-excuses.md). **Not settled:** those that it keeps by reading alone. |
| K71 | Its excuses for long spans and late starts were widened | The backlog's long span is by design. **Not settled:** the others, which were only read, and five long spans of a starved run ([checkers-excuses](../decisions/checkers-excuses.md)). |
| K72 | The oracle excuses seven cases under wrong nodes | Fixed: four are removed, and one is narrowed. Those for wrong nodes that stay were shown to be needed, and rest on K27 and K51 ([checkers-excuses](../decisions/checkers-excuses.md)). |
| K73 | The audit allows four doubtful answers | Two went with their bugs. The others are K19 and K55: [checkers-excuses](../decisions/checkers-excuses.md). |
| K74 | The limit on bounds' width was raised, and the benchmark excuses any skew | The second is fixed: [checkers-excuses](../decisions/checkers-excuses.md). The limit stays, as the narrower bounds were unsound: [short-pause-of-a-node](short-pause-of-a-node.md). |
| K75 | A test of stepped drift was eased to frames of 100 ms | Fixed: it has 500 ms again. Slower frames are K53. |
| K76 | A test of a stopped clock left out the first 40 ms | Fixed: [node-clock-stops](node-clock-stops.md). |
| K77 | Tests skip under `-race -short`, and play fewer seeds on few cores | By design: `.ci/run` plays all seeds, and runs the skipped tests without the race detector. |
| K78 | Flakes were mended in their tests | **Not settled:** only the stated reasons were read, and five passes in a row were not shown. |
| K79 | The referee and `verify` pass some wrong answers | Fixed: early spans, `clear` spans, `likely_found_share` and P5 ([checkers-excuses](../decisions/checkers-excuses.md)). `misled` is K27. **Not settled:** no run of `verify` has failed on 29ccf4dc for one of its bugs. |
| K80 | The outside checker meets no overload or full disk | Its scenarios bite again with other settings. A stall in `disk-cut` is fixed: [full-shard-expires-slowly](full-shard-expires-slowly.md). **Not settled:** whether that was all of the 13 s, which did not show again ([checkers-excuses](../decisions/checkers-excuses.md)). |
| K81 | The last check passed 4 of 8 runs, and changes followed it | **Not settled.** [The last record check](../measurements/tenth-check.md) held, but two fixes were undone after it, and `test/blackbox` failed on starved cores. |
| L1 | `possible` states may never have coexisted | By design. |
| L2 | `proven` needs an overlap longer than the uncertainty | By design. |
| L3 | Verdicts are about what is reported | By design. |
| L4 | An `all` rule over a pattern needs a `size` to prove | By design. |
| L5 | A count near its limit is late | Known issue, as K30. |
| L6 | A late relay's proof stays `possible` | As K67. |
| L7 | More witnesses than `check` after many restarts | As K64. |
| L8 | A silent process holds up its predicates | By design. |
| L9 | A silent older holder's time is `clear` at first | Unknowable: [k4-two-holders](k4-two-holders.md). |
| L10 | The higher incarnation keeps a name | By design. |
| L11 | An unmeasured slow clock can hide a violation | By design, and unknowable: [clock-limits](clock-limits.md). |
| L12 | Very slow clocks, or first files, pass for histories | By design, and unknowable: [files-pass-for-a-history](files-pass-for-a-history.md). |
| L13 | A node's brief standstill can give a false proof | As K13. |
| L14 | The cluster's time never falls | By design. The doubt meanwhile is K51. |
| L15 | Drifting nodes put a sender on a slow path in doubt | Unknowable: [drifting-nodes-slow-path](drifting-nodes-slow-path.md). |
| L16 | Late frames hide an unmeasured lead | Unknowable: [clock-limits](clock-limits.md). |
| L17 | An `offset` does not outweigh arrivals | Unknowable: [offset-does-not-end-lead](offset-does-not-end-lead.md). |
| L18 | A shard needs two replicas, and waits after a restart | By design, and K38. |
| L19 | Two old disks look like a restart | As K4. |
| L20 | A nearly full disk seals the silent, and leaves gaps | The seal is by design. **Not settled:** a `gap` in place of judging what was acknowledged ([paused-sender-fills-all-disks](paused-sender-fills-all-disks.md)). |
| L21 | Archives of unlike moments lack rules or verdicts | Unknowable: [restored-shard-skips-rules](restored-shard-skips-rules.md). |
| L22 | A changing rule waits for shard 0 | As K40. |
| L23 | No second judge in mid-upgrade | As K63. |
| L24 | A split in mid-upgrade needs an old node | Known issue, as K39. |
| L25 | The first three releases upgrade with a stop, and the second erased things | The stop is by design. Unknowable: [upgrade-loses-listed-gap](upgrade-loses-listed-gap.md). |
| L26 | Shards never merge | By design. |
| E1 | P1: two replicas are put back | As K4. |
| E2 | P2: only as far as epsilon or an `offset` is true | By design. |
| E3 | P3: spare capacity, and a late start under `for` | Known issues, as K62. |
| E4 | P3: skew windows, uncaught clocks, and events after a seal | By design, and K27. |
| E5 | A very late process is judged only by kept history and rules | By design for history. Fixed for rules, which now leave a gap: [old-groups-dropped](old-groups-dropped.md). |
| E6 | Certainty is that of the evidence when the report is due, within 5 s | As K67. See [refuted-pair-reported](refuted-pair-reported.md). |
| E7 | A count's search has limits | As K15 and K55. A missed proof by messages was not reproduced among up to 90 intervals that end together (`TestAWitnessThatOnlyMessagesProveIsFoundAmongManyNearOnes`). The search is for a clique, so it stays bounded. |
| E8 | A violation is reported again after a skew window, a change of rule or a slow return | By design for the first two. Also for a violation that outlasts the return: the time after the `gap` needs a verdict, and only `violated` is true. One that ended in the gap is [only extended](violation-cut-at-silence.md). A second reader agreed: verdicts must cover all time. |
| E9 | Certainty may rest on an `offset` that is contradicted later | Unknowable, as K27. |
| E10 | Arrival may regroup stretches, and a late proof is a second verdict | As K64, K65 and K55. |
| E11 | No span for a brief set of over 64, out of order, or before a late first member | The last two keep P4, by design, and a second reader agreed. **Not settled:** the brief set. A span for each size would be quadratic in a crowd, but that is a cost, and the specification asks that all time be covered. Only clear time is left out (`TestABriefSetOfManyMembersReportsItsViolation`). |
| E12 | A relay is waited for 5 s, and one that is sealed leaves doubt | By design. |
| E13 | Verdicts fold in storms, or where they would not fit | By design in storms. The rest is L20. |
| E14 | `--without-shard` | As K26. |
| E15 | Under wide bounds a gap's ends rest on epsilon | By design. |
| E16 | A full shard takes a process behind a refused request for silent | Unknowable, since a dead one sends the same: [refused-sender-sealed](refused-sender-sealed.md). |
| E17 | Two holders of a name, and an older run whose clock is ahead | As L9 and L10. |
| E18 | What no monitor could know of clocks, histories, and good clocks that look bad | As K13, K27, K53 and L12. |
| E19 | A bad clock drags dates until it has bounds or leaps | By design: with no bounds there is only the declaration. |
| E20 | An earlier release's cursor is refused only for a time | Unknowable, since it names no era: [cursor-from-lost-future](cursor-from-lost-future.md). |
| E21 | HTTP backlogs are not admitted in order | By design. |
| E22 | One replica may reach a verdict alone in an upgrade | As K63. |
| E23 | Undelivered history and judging end at a nearly full disk, which may not clear | To refuse is by design. The rest is L20 and K45. |
| E24 | A shard with one copy may need an operator | As K5. |
| E25 | What no archive has is lost time | As L21. |
| E26 | The next handover is tested with a stand-in | As K39. |
| E27 | Alerts are inexact if verdicts expire unread, or a very old backup is restored | By design at a nearly full disk. **Not settled:** a backup from before 1,024 eras alerts again ([restore-skips-alert](restore-skips-alert.md)). |
| E28 | Alerts with no clear spans resolve after the hold | By design. |
| E29 | The second release's splits count twice in `verdicts_total` | As L25. |
| E30 | `check` may cite other witnesses, and prove more | As K64 and K67. |
| E31 | `explain` has limits | By design: it says where it has cut ([explain-takes-gigabytes](explain-takes-gigabytes.md)). |
