# Open: a busy shard that comes from the fifth release forgets relays' older events

This is what is left of [work that an upgrade dropped](upgrade-drops-undecided-work.md). The new judge takes everyone's events only as far back as two million of them reach, which is a few seconds at the model load.

**How it shows.** A pair waits for a member that has been silent for longer. A candidate in that member's backlog needs a relay's events, which are saved and kept. It stays `uncertain`, with the reason `relay`.
A newcomer's backlog from before then is refused, or is lost time if it was acknowledged. An upgrade from the sixth release has neither fault.

**Weighed, and not tried.** A higher bound delays every takeover by about a second for each two million events. To load old chunks when a walk needs them would keep the fifth release's format inside the judge.

**Test.** `TestARelayIsStillKnownAfterAnUpgradeOfABusyShard`.
