# A process that never reported was forgotten

An independent test of the clients found it. A listed process with a misspelt name left the waits at `max_silence`. Nothing was judged, and nothing said so.

The report left out every process that had been given up on, since a gap normally takes the wait's place. A predicate that has not begun gets no gap.

Such a process now stays among the waits, until the rules drop it.

`TestAProcessThatNeverReportsIsWaitedForUntilItsRuleGoes` shows it. Retiring such a process no longer hides its wait.
