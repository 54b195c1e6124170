# Old folders go through the last release

## The problem

Three [frozen judges](upgrading.md) were 64,700 of the program's 230,000 lines. They imported ten live packages, among them `rules` and `event`, so a change to those could silently change how an old log replays.
The old judge is to go too, and a fourth copy would have been the largest yet.

## Options

| Option | Why not |
|---|---|
| Keep freezing judges | Each release adds one, and pins more. |
| Convert one folder offline, as `pg_upgrade` does | An earlier study tried it. The tail of a log is committed only by a quorum, so the old program waits for its peers. |
| Tell the operator to pass through bc6d8532 | The same study started a build with no frozen judges on old folders: it waited, but wrote to the old logs. A skipped step must do no harm. |
| `exec` the old program | Signals and exit statuses come free, but nothing can then give the process back. |
| **Run bc6d8532 as a child until the folder is converted** | Chosen. It costs about 550 lines, a second file to install, and one more restart. |

That study upgraded six killed clusters by hand, in under 2 s each. An emptied node was then not ready after 25 s in 6 of 6, since it replayed from entry 1. With a copy forced, it was ready within 2 s. So the machine now answers an old entry with `ErrTooOld`, and the replica copies.

## Decisions

**What counts as converted.** The first guess was a checkpoint of format 9. But the bridge also saves that format under the fourth release's judge: before the first tick, and at a split. So the log's entries around the checkpoint must name judge 5 too (`shard.NeedsBridge`).
A first version took a handover after the checkpoint as proof that it came before one. Each heir proposes its own, so the fourth release's archives waited 10 s for their next checkpoint.

**No marker file.** One would outlive a return to the old binary. The price is that each start opens its logs once more, read-only, and that an emptied node needs the bridge if it restarts before its first copy.

**A log that has gone past the bridge** needs none. Otherwise the last node of a rolling upgrade could wait for ever on a program that cannot follow its peers.

**When to take over.** A node that starts must hear from every voter. If two bridges ended as soon as their folders were converted, they would restart just as the operator stops the third node, and the shard would wait for that one.

| Considered | Why not |
|---|---|
| Restart with the disk trusted | It is safe only if each replica had caught up, and `/readyz` does not say so for each. A mistake loses acknowledged events. |
| Hold the port, and proxy to the bridge | It would hide the restart, but needs TLS in the middle, and widens measured clock bounds. |
| **Wait until every holder answers with judge 5 or later** | Chosen. Beside a dead node the bridge goes on serving. `/readyz` can answer 200 and then fail for a moment. |

**An empty node among old peers** has nothing to inspect. It starts itself, and yields to the bridge when a peer lends it an old checkpoint.

**Damage.** A replica discarded a damaged checkpoint whenever its log began at entry 1. With old entries there, that would have thrown away the only state that this program can use. It now asks whether the log can be replayed. So a single node has lost one way of repair until its old log expires.

**The right program** is known by the commit in its build stamp. To run it and ask would accept any build that says the same, and a near miss could write a format that neither program reads. A build from `git archive` has no stamp, so the script clones.

## Tests

The 15 archives of killed clusters pass through the real bridge. Each then has a node emptied, and a backup restored, with no bridge at hand.
The shard's stories of old releases hand their old entries to a small program that is built inside bc6d8532, and go on from its checkpoint. So they still check what today's judge makes of converted state.

Tests that could only observe the frozen code went with it, and remain in the bridge's commit: restarts within a replay, the two steps of an old split, the first checksums of old files, and the `release` file.
The two stories of archives from three ages, across nested splits, now upgrade those first, as the guide asks. On real disks they showed [an older bug](../bugs/nested-restore-lacks-violations.md).
Power cuts during an upgrade became kills, since the bridge needs a real disk.

The count of violations after the second release's split fell from 24 `proven` to 17. The bridge was suspected, but bc6d8532 alone gives the same 17 after a pause of 3 s, and 24 after a restart. The test now counts `possible` too.
