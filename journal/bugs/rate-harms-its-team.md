# A token's rate starved some of its own senders

**Found by** an independent test of clients and teams.

| What happened | Cause | Fix | Now | Test |
|---|---|---|---|---|
| Of 100 towers at 20 kB a second, 53 were over 10 s behind after 40 s. | A process that was not refused sent a heartbeat at every flush. | As a token's savings run low, its connections are asked for a longer flush interval, up to 1 s. Every release's SDK obeys that. | All 100 are level. | `TestUnderARateEachTowerGetsItsTurn`, `TestClientsThatKeepTheSpacingAreSoonRefusedNoHeartbeat` |
| The same, where the states alone are over the rate | The rate served whoever came first. | A refused process may add to the debt by half the time that it has waited since the debt which it first met was paid. | In a simulation, none of 100 waits for three rounds. | `TestProcessesThatWantMoreThanTheRateAreServedInTurn` |
| `send` gave up on a file of 3 MB at 30 kB a second, five times running. | Its requests grew until one took longer to pay for than `--timeout`. | A refusal says `over_rate`. That time does not count, and requests shrink. | It is saved at the first try. | `TestSendWaitsOutItsTokensRate` |

**Options that lost.**

- To charge a refused request at once, and let it pass when that is paid, is an exact queue. But HTTP clients try each node in turn, and would be charged at all three.
- To let every waiter in once the debt that it met is paid needs no constant. A token could then invent names, and have a request of 32 MiB pass for each.
- The first spacing reached 1 s only as the savings ran out. A flush of 400 processes then overran them now and then, so it now keeps three tenths in reserve.

**Cost.** A token that is at its rate gets verdicts up to a second later. While processes wait, it can be ahead of its rate by half the longest wait.
