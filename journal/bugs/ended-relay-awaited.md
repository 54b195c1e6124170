# Fixed: after an upgrade, a shard awaited a relay's ended incarnation

**Found by** a record checked against vector clocks, in rolling upgrades from bc6d8532 on three shards. No release had it.

**How it showed.** Pairs that had waited for a relay stayed `uncertain relay`, though every relay was saved. Three runs lost 32, 220 and 21 late verdicts, and 26 of those pairs truly overlapped.

**A wrong guess.** We blamed the copies of relays that the old judge leaves in a shard. But a story with such a copy, sealed or not, asks the home and gets its late verdict.

**Cause.** A log of every answer showed two questions that awaited the same events until the run ended. They were of the two relays that had restarted first.
Each shard's new judge [begins anew](../decisions/taking-over-from-the-old-judge.md) at its own time. One that began earlier asked about an incarnation that had ended before the home's began.
The home's judge had no such stream, and so took its events for yet to come. Late verdicts by one relay leave in order, so that candidate held up all that followed it, for up to `max_silence`.

**Cure.** `Machine.Trace` calls a stamp lost if its own process has saved a later incarnation, as it already did where the judge knew the earlier one. That candidate stays in doubt, and the rest go on.

**Test.** `TestAHomeAwaitsNoIncarnationBeforeARelaysNewest` fails without it. With one seed, the record's check of pairs found 34 unreported and one true pair missed before, and none after.

## A relay of the shard's own

Such a walk does not pass through `Trace`, and awaited the ended incarnation too. That needs no upgrade: a relay need only die with none of its events saved, or have them expire.
Its next incarnation's late violations then waited behind that candidate for `max_silence`.

A need is now met once a later incarnation of its process has an event in the judge. `TestARelaysEndedRunHoldsUpNoLateViolation` failed before.

## What is left

- A home answers "lost" for events that are in its history, but from before its judge began. That gives `uncertain`, as for a relay that has expired. The judge now [begins up to `max_silence` earlier](upgrade-drops-undecided-work.md), as far as two million events reach.
- That record's check of counts complained 161 times, both before and after. It may misread the old judge's late verdicts.
