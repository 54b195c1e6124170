# Every known loss and wrong answer

Speed work was to wait until no row here was open. The owner has since let it go on beside these, and it began with eleven open.
A limit needs two executions that leave the same evidence and need different answers, and a second reader. Each name with no link has a file `NAME.md` in this folder.
[The known issues](../../README.md#known-issues) also list what only stalls.

| State | Bug | Note |
|---|---|---|
| Fixed | split-swells-history, expiry-takes-whole-chunks, dead-node-caps-budget, growth-crowds-a-node; a volume that seemed 256 times its size | [One budget for each node, and chunks that end at marks](../decisions/history-that-fits.md). A child still inherits its parent's history. |
| Fixed | old-fork-unseen, takeover-in-mid-replacement | [The bridge](../decisions/bridge.md) |
| Fixed | nested-restore-lacks-violations | It lost acknowledged events. late-archive-loses-events is what is left. |
| Fixed | report-races-the-judge, late-verdict-miscounted, state-before-its-verdict | Readers of the past |
| Fixed | poll-answer-taken-for-none, poll-unequal-lists, poll-rounds-decimals, steady-clock-goes-back | `poll` and the clients |
| Fixed | foreign-answer, unknown-parameter-ignored, page-blames-wrong-members, new-urls-resolve-standing, far-future-offset | Commands, the page, alerts and ingestion |
| Fixed | slow-answer-restores-proofs, least-delay-learnt-anew | [Epsilon proves only histories](../decisions/epsilon-proves-only-histories.md). |
| Fixed | late-member-misses-leaver | One line in the old judge |
| Fixed | A backtest that cleared a slow clock, or whose doubt never ended | [`check` runs on the new judge](../decisions/check-on-the-new-judge.md). |
| No fault | resent-time-in-two-groups | Each line of the report is true. Two readers agreed. |
| Limit | memory-rollback-unseen | Its file has both executions, and its second readers. |
| Fixed | slower-message-ends-doubt, late-relay-hides-violations, hub-ends-offset-proofs, recovered-path-undoes-steps, jitter-wears-down-steps, undone-steps-leave-doubt, leaver-ends-doubt, slow-drift-loses-skew, offset-called-measured, far-offset-blinds-a-name, late-request-waits, backlog-in-a-slew, good-clock-blamed, lone-node-pause | Clusters run [the clock model](../decisions/clock-model.md). |
| Fixed | proof-outlasts-its-witness, late-stretch-cites-ended-states, narrow-proof-spoiled, clear-after-crossed-gap, contest-out-of-order, explain-runs-past-a-change, explain-replays-another-judge, full-disk-drops-stretches, unbounded-member-spoils-proof | [The new judge](../decisions/new-judge.md), and its readers |
| Fixed | fast-peer-hides-violations, count-bridges-a-break, skewed-handover-unreported | They came with the new judge. |
| Fixed | last-member-misses-violation | It assumes that first or last members with the very same date come or go together. |
| Fixed | slew-hides-skew, empty-end-repeats | They came with the new judge. |
| Fixed | whole-misplaces-late-violations, replaced-change-misexplained, expiry-ahead-parts-replicas, history-in-parts-doubts-each-pair | They came with the new judge, and had been seen with no test. |
| Fixed | late-restart-dated-late, leaver-named-in-clear | They came with the new judge. |
| Fixed | saved-events-become-gap | One of its four causes is a limit, and one is withdrawn. |
| Fixed | reworded-group-never-ends | A group of over 64 that gains a member just after a change of rules |
| Fixed | retired-sender-skips-numbers | Both clients told of a loss where there was none. |
| No fault | forgotten-names-outrun-gap | The home had refused those names, and the test did not look. |
| Fixed | handover-repeats, handover-leaves-hole, handover-mistakes-witnesses | The two judges date one event a little apart, and cite different witnesses. |
| Fixed | contest-skips-a-run | It came with the new judge. |
| Fixed | proof-across-a-last-instant, labels-outside-their-bounds | They came with the new judge. |
| Fixed | ended-relay-awaited | It came with asking about relays, and held for a shard's own too. |
| Withdrawn | refuted-pair-reported | "No violation waits for a later measurement of a clock." Only such a measurement can refute that pair. |
| Refused | late-stretch-cut-short, late-archive-loses-events | The input is now refused. The second keeps a narrow race under `trust-disk`. |
| **Withdrawn, and disputed** | long-chain-spares-offset | The contract believes an `offset`, and such a proof says `reported`. [A second reader](../measurements/tests-changed-at-the-switch.md) found that it is no limit, and is a false `proven`. The same holds for slow clocks that keep sending files as histories. [A later case](proofs-that-rest-on-claims.md) says which of them are limits, and has had no second reader. |
| Fixed | dragged-chain-refutes-nothing | A walk that gives up is `uncertain`, which can hide a true violation of unmeasured processes. |
| Fixed | good-violation-only-skew, narrow-stretch-unproven | |
| Fixed | stall-repeats-witness | The verdict at the end of the `gap` is marked, and counts only as time. |
| Fixed | two-relays-repeat-witness | |
| Fixed | clear-across-handover, return-ends-gap-early, late-witness-in-clear-time; a short `clear` inside a violation | [Holes between violations](../decisions/holes-between-violations.md) |
| Fixed | turnover-lengthens-stretch | It came with the new judge. |
| Open, less than was known | early-seal-loses-mark | It came with the new judge. |
| Open, in the bridge | old-clear-stands, upgrade-repeats-witness, change-date-moves, false-start-keeps-restore-mark | The bridge is the fifth release, and keeps its faults. |
| A limit | old-clients-and-expiry | It lies in old clients. |

## Faults of the new judge that no release had

These showed only once clusters ran on it, and are mended. Most had passed the default samples of the property tests.

| Fault | Found by |
|---|---|
| A false proof under `for`, about 1 in 200,000: a stretch joined witnesses that exclude each other | The benchmark's `--rule lasting` |
| Up to 100 ms `clear` in a storm, when a near miss waited for a relay | The benchmark, on a starved host. [The leap](../decisions/resting-in-a-storm.md) was an hour old. |
| Replicas parted, since expiry read a gauge that a restart clears | 5 of 100 logs of extreme input. Comparing the two machines field by field showed it, after three guesses at caches had failed. |
| Stretches in `clear` time, when expiry dropped what a queued candidate needed | 100 weathers in place of 4 |
| 39 ms `clear` over a count's violation, when a member left during a gap | One seed beyond the default |
| Violations were `uncertain`, when a relay's history expired during the wait for a return | 5 of 100 simulated clusters |
| A listed member that only an ended rule needed was never copied | The race detector, by slowing the node |
| One read of `/v1/state` in eight called an undecided state `proven`, since a filter came in a map's order | A test that then failed as often |
| A pending `max_silence` applied at once, and events were refused | An earlier bug's script |
| A changed `pairs` condition left a violation standing for ever | The alerts' plays |

## What the fixes cost

`skewmon bench --profile tidewell --duration 20s`, on a quiet machine of 32 cores, with the two commits in turn. The fixes were timed together, not one by one.

| Commit | p99, ms | Proven | Missed or wrong |
|---|---|---|---|
| bc6d8532 | 37.9, 35.4, 32.8 | 77 to 82% | None |
| 85271221 | 30.6, 36.6, 37.5 | 79 to 82% | None |
