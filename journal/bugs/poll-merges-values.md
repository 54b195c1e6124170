# `poll` saved different values as one

A tester found it at 29ccf4dc. Two Latin-1 file names, and two 128-bit numbers, were each `proven` equal.

**Cause.** `encoding/json` puts U+FFFD for text that it cannot read, and whole numbers past 64 bits fell back to doubles.

**Fix.** Such a value becomes a CEL error, so the state is unknown. To refuse the whole answer was the first thought, but one odd field that no expression reads would then blind the poller.
A real U+FFFD is refused too, since it also stands for text that was lost.

**Cost.** A state that uses such a value is a `gap`, and the log says why.

`TestValuesThatDifferNeverBecomeEqualAndEqualAnswersAgree` shows it.
