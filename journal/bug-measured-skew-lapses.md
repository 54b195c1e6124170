# Measured skew was forgotten when a path slowed by a millisecond

**Found by** a tester, at 29ccf4dc.

**How it showed.** A skew of 6.5 ms was reported, and was `clear` for good once the path had slowed to 2.8 ms each way.

**Cause.** A range replaced the one that had shown skew if it was about as narrow. Just over epsilon wide, it no longer counts by its middle, and so showed nothing.

**Fix.** Such a range ends the doubt only if its middle is within epsilon and its far end has come in.

**Test.** `TestNoGuessEndsADoubt`. No cost was seen.
