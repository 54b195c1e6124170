# Fixed: a listed pair's stretch across the end of a seal's gap was never reported

A tester found it, and 29ccf4dc has it too. One of a pair was sealed, and resent its events at 12 s. They held from 8 to 16 s under `for: 5s`, while the other moved between matching states. The pair had only a `gap`.

**Cause.** The late predicate ended with the gap, and so saw 4 s. The pair's own search counted back only to the intervals in force there, and saw about as much.

**Fix.** The late predicate goes on until each stretch that began in the gap is reported or over. It reports nothing that begins later, and stops at a change of the rule's terms.

**Cost.** If the rest of such a stretch is long enough by itself, the pair reports that too, from the gap's end. That was already so if the part in the gap was long enough. A checkpoint has one more label for each late predicate.

`TestAPairsStretchOverTheEndOfASealsGapIsReported` shows it.
