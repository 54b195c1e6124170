# A token's rate does not bound its history

**Open.** Found by an independent test of clients and teams. No fix has been tried.

**How it shows.** 50 quiet towers under rates of 31 kB a second stored over 160 kB a second. With `--disk` sized by the rates, another team's violation expired after 54 s of its 150. One rule's verdicts did the same in 10 s.

**Cause.** A frame is charged for its body, and stored with a header and a measurement. Verdicts are charged to nobody.

**Test.** `TestARateBoundsTheHistoryOfItsToken`.
