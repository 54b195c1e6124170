# One paused sender's verdicts filled all disks

A tester found it, at 29ccf4dc, with default flags. Process b paused in a state that clashed with a, which went on changing another field. With the disks half full, b sent a heartbeat.
All three nodes ran out of space, and answered 503 even after a restart. Under `--disk-limit 32MiB`, a folder reached 91 MiB.

**Cause.** Only frames were refused. Each of a's changes is a violation that cites both states, and is stored in a spool and again in the log.
The log is freed from its start, so none of those verdicts can expire before the whole backlog has been judged.

**Fix.** The machine counts unsaved verdicts twice, and tells the judge how short it is of room.

- Near the limit a backlog's violations fold. A fold takes a quarter of what is left, so an hour needs about 30 for each predicate.
- A little further, present ones fold too. Stretches under `for` cannot, so those of a backlog that are over become a `gap`.
- A citation is charged by its size, so that one step cannot pass all of that.

`TestTheVerdictsOfABacklogStayUnderTheCeiling` shows it, against true time. The tester's case now goes on, with 41 of 128 MiB free and no time in doubt.

**Cost.** 38,481 of its 66,300 violations were listed singly. `fold: false` does not prevent that.

| Tried or considered | Result |
|---|---|
| Pause the judge while decided history expires | The first guess. By arithmetic it stops for good: each byte that is judged frees one and adds two. |
| Folds of 100 ms, as in a storm | They grow with the backlog's length, and do nothing for large states that change a few times a second. |
| Fold only the backlog | Its last second took 30 MB in the test, where 4 were left. |
| A fixed 2 MiB for each rule's step | One step passed the whole margin of a small volume. It now follows the limit. |

**Not bounded.** Verdicts in doubt for a relay cite states too, and do not fold.
