# A read by time leaves out a witness that another followed

Open. Found by a tester, at 29ccf4dc. Under `at_least: 2`, a and b held from 1 s to 5 s, and a and c from 1.5 s to 7 s. A read of 2 s to 3 s lacked the first witness.

**Cause.** The index by time keeps one open stretch for each predicate, and `stretch.follow` ends it at the next verdict. A group's witnesses may overlap.

**Left to try.** List each witness until its first interval ends, apart from the stretch that reports count.

`TestAReadByTimeHasAWitnessThatAnotherFollowed` shows it.
