# A name with two holders was `clear` for its partners

**Found by** an earlier test's scripts, when they were run again.

**How it showed.** The older of two holders was heard late. The correcting `gap` named that process alone. So a read with `process=` its partner had only `clear` for 4 s of a clash, and the report's line for the pair had no uncertain time.

**Cause.** The new judge keeps nothing of a quiet pair, and one verdict for the member was the simplest that it could say.

**Fix.** Each kernel lists the predicates that it has searched with a member, from its edges or its members' stays, and each gets the `gap`. A group of over 64 keeps the one verdict.
If the contest reaches back before a version that has been dropped, the present predicates stand in for the old ones, since a needless `gap` is better than a false `clear`.

**Test.** `TestALateContestIsAGapOfEachPredicateThatHadTheName`.
