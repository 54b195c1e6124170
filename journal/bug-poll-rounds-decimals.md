# `poll` takes decimals for equal that differ past a double's precision

A tester had two members answer `1799526268.123456789` and `1799526268.123456790`. A rule `a.v == b.v` was `proven`. So it was for `9007199254740993.0` beside `9007199254740992.0`, and `1e-400` beside `0.0`. It is open.

**Cause.** A number with a fraction or an exponent is a double, in CEL and in a state. Whole numbers are kept exactly, or fail.

**Test.** `TestDecimalsThatDifferNeverBecomeEqual`, an expected failure.

**Weighed, and not built.** To fail on a decimal that no double holds would end the false proof. But a database's average has 20 digits or more, and a rule such as `a.load > 0.9` over it is right today. Its member would become one long `gap`. `poll` does not know the rules, so it cannot fail only where they test equality. A fix needs a kind of number that states do not have.
