# Open in part: a busy shard that comes from the fifth release forgets busy relays' older events

This is what is left of [work that an upgrade dropped](upgrade-drops-undecided-work.md). The new judge takes everyone's events only as far back as two million of them reach, which is a few seconds at the model load.

**How it shows.** A pair waits for a member that has been silent for longer. A candidate in that member's backlog needs a relay's events, which are saved and kept. It stays `uncertain`, with the reason `relay`.
A newcomer's backlog from before then is refused, or is lost time if it was acknowledged. An upgrade from the sixth release has neither fault.

**Fix, in part.** One busy process used to cut short the events of all the others. Now another two million go to the quietest processes, each of which is taken back to the oldest predicate that waits. That adds about a second to such a takeover.

**What is left** is a relay that is too busy for that.

| Weighed | Why not |
|---|---|
| No bound | Ten minutes of the model load are 720 million events, or six minutes for each opening of a checkpoint. A rehearsal opens a newer one every 15 s. |
| Take only the relays that are needed | The backlog that will name them is not saved yet. |
| Give a track its old pages without decoding them, and load one when a walk needs it | A page's head has its first spell's number and the range of its clocks, which the fifth release's memos lack. Both follow only from the events before it. |

**Tests.** `TestARelayIsStillKnownAfterAnUpgradeOfABusyShard`. `TestABusyRelayIsStillKnownAfterAnUpgrade` is expected to fail.
