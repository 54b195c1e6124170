# Fixed: after an upgrade, a shard awaited a relay's ended incarnation

**Found by** a record checked against vector clocks, in rolling upgrades from bc6d8532 on three shards. No release had it.

**How it showed.** Pairs that had waited for a relay stayed `uncertain relay`, though every relay was saved. Three runs lost 32, 220 and 21 late verdicts, and 26 of those pairs truly overlapped.

**A wrong guess.** We blamed the copies of relays that the old judge leaves in a shard. But a story with such a copy, sealed or not, asks the home and gets its late verdict.

**Cause.** A log of every answer showed two questions that awaited the same events until the run ended. They were of the two relays that had restarted first.
Each shard's new judge [begins anew](../decisions/taking-over-from-the-old-judge.md) at its own time. One that began earlier asked about an incarnation that had ended before the home's began.
The home's judge had no such stream, and so took its events for yet to come. Late verdicts by one relay leave in order, so that candidate held up all that followed it, for up to `max_silence`.

**Cure.** `Machine.Trace` calls a stamp lost if its own process has saved a later incarnation, as it already did where the judge knew the earlier one. That candidate stays in doubt, and the rest go on.

**Test.** `TestAHomeAwaitsNoIncarnationBeforeARelaysNewest` fails without it. With one seed, the record's check of pairs found 34 unreported and one true pair missed before, and none after.

**Not looked into.**

- A home also answers "lost" for events that are in its history, but from before its judge began. A candidate that the old judge had left in doubt may so keep its doubt. The run showed no such pair.
- A walk to a relay of the shard's own does not pass through `Trace`. By reading, it still awaits an incarnation of which its judge has nothing.
- That record's check of counts complained 161 times, both before and after. It may misread the old judge's late verdicts.
