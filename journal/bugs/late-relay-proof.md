# A proof through a late relay is never published (a limit)

The project's own record had it, as a way in which `check` differs from the cluster.

A violation whose proof alone depends on an unsaved relay waits 5 s, and is then published as `possible`. A verdict is never changed and a violation is reported once, so it stays so when the relay's
events come. `check` has them all, and says `proven`.

`possible` is true, and is due before the proof exists. `TestAViolationWhoseProofIsLateIsReportedOnceAsPossible` asks for that. It used to demand the proof, as an expected failure.

## Why no fix keeps the other promises

Take two runs in which a and b are reachable, their readings overlap by under epsilon, and the relay is cut off for a minute. In one, the relay passed on messages that prove the overlap.
In the other it did not, and the states never coexisted. The saved events are the same for that minute. The first run must be reported within 10 s, since the pair passes all four tests without the relay.
The second must not be `proven`. So both are `possible`, and the first could change only by a second report of one violation.

## What was tried

An independent check pointed to one more way: publish `uncertain` first, and the violation only under `RULE/via/RELAY`. It is a change of one word in `seekProof`, and was tried and undone.

| The relay | Now | With the change |
|---|---|---|
| Is saved 10 s late | `possible` after 5 s | Nothing at 10 s, then `proven` under `clash/via/c` |
| Is never saved | `possible` after 5 s | Nothing at 10 s, and `possible` under `clash/via/c` only once the relay is given up on |

So it trades a weaker label for a true violation that has no report and no alert while the relay is away, though it passes all four tests without the relay. That breaks P3, and the result still differs from `check`'s in its rule's name.
A longer wait only moves the limit, and any that fits within 10 s leaves the two runs above.
