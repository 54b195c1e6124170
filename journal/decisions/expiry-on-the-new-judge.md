# Expiry on the new judge

## The problem

The shard cuts its history at marks, which are places in the log. The new judge let go of history by labels, and kept 6 s before anything undecided.
So each mark got a date, and the judge was asked for a second more whenever it was in the way. With that, 39 of the shard's tests of budgets failed.
A budget of 1 MB holds 1.1 s of 40 towers, so it never cleared. Every tower counted as a laggard, and all were sealed. A backlog's verdicts took 758 MB under a ceiling of 24.

## Who leads

| Option | Outcome |
|---|---|
| Dates on marks, with a smaller margin | Rejected. A date is the greatest label of any process, so a history file or one slow clock makes it wrong for the others. |
| The shard drops what it likes, and the judge finds a gap | Rejected on paper. Witnesses, stretches and the group's index name spells across windows, and one missed case is a panic on every replica. |
| **The judge says what it needs, the history drops what it can, and the judge follows** | Chosen. There are no dates, and nothing overshoots. |

`Needs` gives each process's oldest needed page, and on request the laggards that hold up some processes. Over neighbours those are their partners alone.

**The margin** is 1 s, which is twice the greatest reach. Over neighbours with no `for` it shrinks to an eighth of what is kept, and at least four epsilons. A window that reaches past it gets a `gap`.
I first allowed that for groups too. A restored judge then gave `clear` where another gave the gap: the group's index is a cache, and still had spells that had expired.
So groups keep the full margin, and a member that comes from before it meets every partner.

**What is closed goes by rule.** With one label for the whole judge, a live rule's expiry refused a history file for any other. A relay that was in no rule was refused too, and 0 of its 800 pairs were judged.

## Old pages' heads

The judge merged old pages, and kept a head for each 16,384 events or ten minutes. By reckoning that is 18 MB of checkpoint for 10 GiB of history, and 900 MB for 500. Merged pages also straddled marks.

| Option | Outcome |
|---|---|
| Drop old heads, and refuse what would need them | Rejected. A member that is sent after its partner could not be judged, though all is kept. |
| **One slot for each run of old pages, which finds the heads among the chunks' memos** | Chosen. A search bisects by seq, and a reader that goes on reads one memo a page. |

A pairs rule also kept an era of clocks for each second. Those over ten seconds old are now joined, unless a late member would fare worse by it.

| Three towers under a pairs rule | After 70 s | After 270 s |
|---|---|---|
| The judge's state, without joining eras | 14,023 bytes | 37,092 |

`TestTheCheckpointDoesNotGrowWithTheHistoryThatIsKept` now holds it within a quarter. It still grows by about 600 bytes for each incarnation that is kept.

## Stragglers

A process that sends and does not catch up cannot be sealed: the ledger has acknowledged frames that the seal would refuse. So its next key frame goes on after a gap, as a copy does at a memo.

Its events that are dated in that gap first became spells of 1 ns each. Eighteen such members of one group took over 150 s to join, each against each. They now leave the state unknown, and the same test takes 1.7 s.
The price is that the process stays in a `gap` until its next change of state.

A lone process on a frozen clock has no partner to wait for it, and yet all its events stay needed. Past 16,384 of them it counts as its own laggard.

## A long wait

A dead process's partners need their history, which lies in the same log as everyone's.

| Option | Outcome |
|---|---|
| Copy only the chunks that are in the way, at each step | Rejected on paper. The copies come due themselves, and after two rounds make up most of a step. It also needs several indexes for a process. |
| A spool of its own for undecided history | Rejected. Budgets, splits and backups would all have to know of it. |
| **Copy the whole tail forward, once the rest is at least half as much** | Chosen. That bounds the copying by twice what is saved. The move goes on over many ticks, and is in the checkpoint. |

The first 30 s of a wait keep everything, as before, so that a pause or a failover costs no relay.

## Verdicts that do not fit

The old judge was told of a shortage between steps. That did nothing here: a member that returns with one event has 40 s judged in one step. So each task gets its share of the room, and counts the bytes that it cites.
One threshold was not enough either. The last second of the backlog was still 17 MB, so there is a second one, past which all violations fold.

Leaving the states out of verdicts would have been simpler than folding stretches and late lines. It was rejected, since a verdict would then cite what was not sent.

## A resend into closed time

The old judge searched a sealed gap again. The new one refuses an incarnation that begins there, as the contract allows: "An event that can no longer be judged ... may be refused instead."
A sealed client's buffer always begins there, so it lost all of it. The refusal now says by how much the first event is too old, and clients leave out only that part. Earlier clients still drop their buffer, and say so.

## Leaks that the tests of churn found

- A pair whose gap lay in a member's absence stayed busy for ever, and kept both members. That was a fifth of all names, with one crash in 200.
- Leavers were released only by a sweep, and a group with nobody left has none.
- Candidates that wait for a relay take 50 bytes each, for up to `max_silence`. The old judge kept them on disk. A rule now keeps the newest 65,536, and the others stay `uncertain`.

## A relay that expired during the wait for a return

`TestTowerStorms` failed 11 of its 100 seeds on the new judge, from three causes.

| Seeds | Symptom | Cause |
|---|---|---|
| 7, 17, 53, 65, 83 | Missed violations, each published as `uncertain` for a `relay` | The product. What begins just after a member's last event is searched 5 s later. The members' few undecided events were moved out of expiry's way, so the relays' went after the 1 s of `--retain`. |
| 9 | Repeated verdicts | The test. Its subscriber resumed from a count of verdicts, and a group's spans left nine ordinals unused. It now resumes from the reader's cursor. |
| 21, 82, 90; 35, 58 | Needless `gap`; needless `skew` | The test. It alone still audited by the old clock model. The gaps are widened, as the contract says: "A `gap` is widened to cover that uncertainty." The skews lie between changes that messages order against their dates. |

A mark under 10 s old now waits while such a search is to come, unless room is short. The age bounds what churn can keep.
My first try asked only whether the wait was still running, and mended no seed: a tick ends the wait and expires history before the next step searches.
A shard that is over its budget still lets the relay go, and the pair stays `uncertain`.
