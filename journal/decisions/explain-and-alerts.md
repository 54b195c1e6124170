# Explanations and alerts

## The exported trace

A trace must be small, start at `seq` 1, and give the same violation. Dropping stamps only removes order, so a violation survives any excerpt, but its
certainty does not: a proof may run through relays. Working out which events a proof needs would have repeated the detector. So `explain` tries five
excerpts of rising size, runs `check` on each, and stops at the first that gives the verdict.

On 200 generated executions of four processes, all 4,875 violations were reproduced, and 83 of them needed a relay. Every verdict of `testdata/cases` is
reproduced too, clear and uncertain ones included. Those executions have no bad clocks. Near a skew window the cause can lie outside the largest excerpt,
and the answer then says that it was not reproduced.

On running clusters, verdicts drawn at random were explained over HTTP, on a loaded machine:

| Load | Verdicts | Reproduced | Median time | Median trace |
|---|---|---|---|---|
| `tidewell`, 60 towers, 4 shards, one clock step | violations | 300 of 300 | 11 ms | 4 events |
| | uncertain (skew) | 18 of 18 | 80 ms | 4,475 events |
| | clear | 150 of 150 | 17 ms | 271 events |
| `storm`, 30 towers | folded, each covering 387 to 462 | 20 of 20 | 247 ms | 4 events |

The sentence takes its facts from `track`, loaded with the same excerpt, and so cannot compare clocks differently from the detector.

## Alerts

- **One sender for the cluster, not one for each shard.** Each shard's leader could read its own log cheaply, but 16 shards would make 16 storms of one.
  The price is that the leader of shard 0 reads every verdict, clear ones too, whenever a receiver is set.
- **Resolved by clear verdicts, not by polling status.** Status lists are cut short and omit shards that are out of reach, and either would resolve an alert falsely.
- **Certainty is an annotation.** A label identifies an alert, so an episode that went from possible to proven would have resolved and fired again.
  `--alert-proven-only` serves those who page only on proof.
- **The hold is 45 s,** because Alertmanager waits 30 s by default before its first notification.

None of the alternatives was built. With 1,800 predicates violated every second for 30 s, 11 episodes are sent (`TestAStormGivesFewAlertsAndHidesNoOtherRule`).
The end-to-end tests ran against Alertmanager 0.25.0 and Prometheus 2.42.0 from Debian.
