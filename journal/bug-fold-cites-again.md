# Open: at a handover, a fold cites a violation again

A tester showed it at 29ccf4dc. In a storm, each pair's first fold after the handover cited a violation from before its own start, for which a saved fold already stood. The violation is true.

The fence clips a fold that straddles the seam, and has only the one violation that it cites. To drop it would lose the later ones. To stop folding in a rehearsal might keep it from catching up in a storm.
So the judge must cut its folds where the saved verdicts end. That has not been tried.

`TestAFoldAcrossTheSeamCitesNoSavedViolation` is expected to fail.
