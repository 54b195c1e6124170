# Open: members that return in turn delay a count

A tester found it, and 29ccf4dc has it too. Under a pattern with no `size`, four bystanders that reconnected 4 s apart put off the others' violation for 21 s.

By reading, `knownGroupTo` waits until the slowest member's events have been saved for 5 s, and each backlog starts that again. No fix has been tried. `TestMembersThatReturnInTurnDelayNoCount` shows it.
