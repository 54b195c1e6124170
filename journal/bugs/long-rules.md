# A rules file within every limit stopped all saving

**Found by** a tester, at 29ccf4dc. 1,000 rules of 3,600 characters stopped saving for 34 s.

**Cause.** Each replica compiles the conditions while it applies the change. CEL takes 3 to 4 µs a character whatever the form, mostly to parse. Each rule was compiled twice, or six times with groups `a` and `b`.

**Fix.** The judge compiles a rule once. A file whose conditions and sums exceed 262,144 characters is refused before it is proposed, and before the rest are compiled. Saved rules are read whatever their size.

**Test.** `TestConditionsThatWouldTakeTooLongToCompileAreRefused`.

**Cost.** A larger file must be shortened. One at the limit still pauses judging for about a second.

**Wrong guess.** That CEL's type checker is quadratic, so that the limit would have to weigh long conditions more. Nine forms from 60 to 4,000 characters were all linear.
