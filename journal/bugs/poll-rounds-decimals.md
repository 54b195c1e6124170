# `poll` took decimals for equal that differ past a double's precision

A tester had two members answer `1799526268.123456789` and `1799526268.123456790`. A rule `a.v == b.v` was `proven`. So it was for `9007199254740993.0` beside `9007199254740992.0`, and `1e-400` beside `0.0`.

**Cause.** A number with a fraction or an exponent is a double, in CEL and in a state. Whole numbers are kept exactly, or fail.

**Fix.** Each double stands for one decimal, the shortest that gives it, which is what Go, Python and JavaScript print. Any other fails the state. So does a decimal from 2^53 to 2^64, since CEL finds it equal to several whole numbers.

This was rejected at first, because a database's average has 20 digits or more, and `a.load > 0.9` over it was right. `poll` does not know the rules, so it cannot fail only where they test equality. But the user does: `rounded` is `body` with each number as its nearest double, and the message names it.

| Option | Why not |
|---|---|
| Also take a double that is printed to more digits, as `%.17g` does | `1799526268.123456717` and `1799526268.1234567` would both pass, and be equal. |
| Give a long decimal as text | A field would be a number in one poll, and text in the next. |
| A decimal type that compares exactly | CEL dispatches on the left operand, so `1.5 == x` never reaches it. States have no such kind either. |

**Test.** `TestDecimalsThatDifferNeverBecomeEqual`, now over 2,000 neighbouring decimals.

**Cost.** A `--state` that uses long decimals is unknown until it says `rounded`.
