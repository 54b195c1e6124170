# `poll` took unequal lists for equal

A tester's `body.tokens == body.primary_tokens` was true for different numbers of 128 bits, which gave a false proof. So it was for objects, and for text that is not Unicode.

**Cause.** A value that cannot be read was left in its list as an error, so that it fails only an expression which uses it. But cel-go compares lists and maps until an element is unequal, and an error is not.

**Fix.** Values are converted as the expression reaches them, and reaching a bad one fails the whole state, whatever CEL makes of it. To fail the whole list would break `body.members.map(m, m.name)` beside a large ID. To wrap `==`, `!=` and `in` leaves every other way in which a library may swallow an error.

**Test.** Five more cases of `TestValuesThatDifferNeverBecomeEqualAndEqualAnswersAgree`.

**Cost.** `bad || true` and `has(bad)` are now unknown too. An object's keys are checked each time that it is reached.
