# Under `--no-answer`, a proof spanned a state that was not seen

A tester found it, and 29ccf4dc has it too. A member led for 900 ms in every 4 s, while one request hung. With `--no-answer '{"leader":false}'`, "no leader for 10 s" was `proven`.

**Cause.** `sampler.unwatched` left out the time of a request that timed out, since the member could have answered at any instant. That holds for a frozen member, but not if only one request hangs.
Nor does it hold while a handshake is lost: TCP repeats that only after a second, and the member may be reachable in between.

**Fix.** A timeout beside an answer is blind time, like a slow answer, and gives no glimpse. While a handshake hangs, another is tried in each `--every`.

| Option | Why not |
|---|---|
| A gap for each timeout | No rule with `for` [would be proven of a frozen member](poll-hiccup.md). |
| A new request in each `--every`, while one hangs | Rejected on paper. A server that takes 600 ms for each request in turn would get four a second. It would never catch up, and the poller would prove an outage of its own making. Spare handshakes give a server no request. |

So a member that accepts every request and lets each hang has the `--no-answer` state, whatever it does for other clients. With one request at a time, it looks just like a frozen one.

**Cost.** A rule with `for` counts anew, a timeout later, when a member goes from an answer to silence with the same state. An unreachable member takes two sockets in place of one.

**Tests.** `TestOneHungRequestDoesNotJoinTheAnswersAroundIt`, `TestNothingIsClaimedOfRequestsThatHangBesideAnswers` and `TestATargetThatIsBrieflyReachableIsReached`.
On a real etcd with frozen, slow and killed members, each lost quorum was proven. "No leader" was not while one request in 3 s hung, and was once they stopped hanging.

**Second opinion.** The member that lets each request hang is a limit. It and a frozen one send the poller the same handshakes and nothing else, however it asks, and the frozen one's outage must be proven.
