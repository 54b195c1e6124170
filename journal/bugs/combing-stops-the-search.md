# A large `all` rule stopped for good after one fast clock

The oracle found this by drawing faults independently: 17 measured members that exchange messages, one of whose clocks steps. The detector never came to rest, and the rule published nothing more. No release had it.

Under dragged HLCs, a group of over 16 combs its receipts for early chains. Combing pauses once it is 100 ms ahead of the search for witnesses, but it still marked the turn as unfinished.
The search takes that mark to mean that its own work ran out, and so put off the next witness. Each waited for the other, at full speed.

Now the turn is marked at its end, and only if the search has come near enough for combing to go on. `TestALargeAllRuleCitesAWitnessWhileReceiptsAreLeftToComb` shows it. The fix costs nothing.
