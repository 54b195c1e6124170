# Open: a violation that goes on in a member's silence counts only until then

A tester of the fixes found it, and 29ccf4dc has it too. A count held from 1 to 12 s. One member was cut off from 2 to 14 s, and then saved everything. The violation was reported at 1 s, but a read of 5 to 10 s has only the `gap`, and the report has 1 s violated and the rest uncertain. Nothing is called `clear`.

The retrial finds the same witness, and omits it, since [each is reported once](bug-retrial-guesses.md). [Its start could be stored](bug-start-in-a-gap-is-dropped.md) with a verdict that was yet to come. Here none follows that could carry its end.

**Left to try.** A record in the verdict log that only prolongs an earlier verdict, and that followers do not see. That is a new format. No fix was built.

`TestAViolationThatWentOnInASilenceIsKnownToHave` shows it.
