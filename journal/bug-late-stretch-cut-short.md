# Fixed: a pair's late stretch counted only for the length of `for`

A tester found it, and 29ccf4dc has it too. A sealed member resent 15 s in which it and its partner had moved between matching states, under `for: 3s`. The report had at most 3 s, and reads of the rest were empty. A gap covered that time in most cases, but not once a pattern had become a list.

**Cause.** A stretch is published as soon as it is long enough, and the next verdict ends it. None follows a late one. A group's late stretch already got an extension when it was over, and a pair's did not.

**Fix.** It now gets one too, up to the end of the time that is judged again. Followers do not see it. To hold the verdict back until the stretch ends would have delayed its alert.

**Test.** `TestALateStretchOfAPairCoversAllItsTime`. The tester's case now has 14.95 s.

**Cost.** One more stored verdict for each late stretch of a pair that outlasts its own verdict. One that ends while a fold is open gets none.
