# Alerts that hide nothing

## The problem

A rule had ten episodes of its own, and one storm for all the rest. The storm stayed open while any member did, and took in every later predicate.
Alertmanager tells people about a set of labels once, so a predicate that joined changed only an annotation. Eleven processes that had left while violated were enough to
keep a new split brain from paging anyone. `TestOlderAlertsHideNoNewViolation` shows it against the real Alertmanager.

Resolving the departed was the obvious repair, and was needed, but it is not enough: eleven pairs that truly stay violated hide the twelfth just as well.

## Limit the rate, not the number open

| Option | Outcome |
|---|---|
| An alert for every predicate | Not built. The benchmark's 1,800 predicates would make 1,800 alerts. |
| A higher limit | Not built. It moves the fault. |
| Put the storm's size in a label | Not built. Each growth would resolve one alert and fire another, every second. |
| A storm for each minute, open to newcomers all that minute | Not built. One that joins at second 50 is in a notification that went out at second 30. |
| A storm closes when it is sent, and the next waits one repeat | Kept. Every new violation is in an alert that first fires after it. |

The price is that, after ten new predicates in a minute, the next may wait up to a minute. `TestANewViolationAlwaysAlerts` checks both sides on 30 simulated minutes of 400 predicates, of which
a tenth never clear. It needed a second rule: a member that has been clear for the hold leaves its storm, or its next violation, hours later, would be hidden in the same way.

## Three ways in which an episode never resolved

- Its process left. The predicate's last span is now marked as ended. Comparing episodes with `status` would also have worked, but its lists are cut short.
- Its process was taken out of the rules. Those subjects were cleared once, at the change. But the old predicate goes on waiting for the process, and raised them again. Whether the rules
  have a subject is now checked whenever it is raised. Waiting for the ended span would take `max_silence`.
- It was a `RULE/via/C`, published after its predicate's last clear span. Late violations now need only the hold.

## Whose clock

Alertmanager compares `endsAt` with its own clock. A node four minutes slow sent alerts that had already ended, and one that is fast cannot end them.

| Option | Outcome |
|---|---|
| Leave out both times | Not built. It fires, but resolving still needs a time, and a repeat longer than `resolve_timeout` lapses. |
| The cluster's time | Not built. The whole cluster may be as wrong. |
| The `Date` of the last answer | Not built. The first message after each failover would be wrong. |
| Ask for the `Date` before each message | Kept. It costs one more request, at most once a second, and keeps no state. |

The test runs the alerter in a `synctest` bubble, in the years 2000 and 2100, against the real Alertmanager 0.25.

## Prometheus

`increase(...[1m])` needs two samples, and the default is one scrape a minute. A wider window would fire for minutes after one failed attempt, so failing is now a gauge, summed over
the nodes so that a failover does not restart its `for`. With Prometheus 2.42 and Alertmanager at their default intervals, a webhook that always refuses, and one violation, for 375 s:

| | Before | After |
|---|---|---|
| `SkewmonAlertsUndelivered` notified | Never | 250 s from the start, about 190 s after the first failure |
| `increase` of violations | 0 | 1.04 |
