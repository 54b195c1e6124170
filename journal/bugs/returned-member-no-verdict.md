# A member that returned late had time with no verdict

A tester of the core found the first of these at 70e4bbc4, and had the second as a lead. That tester's checker showed the third once the others were fixed. The tests are in `detect/untold_test.go`.

| How it showed | Cause | Fix |
|---|---|---|
| A pattern's member was retired, and then listed by name. Its backlog had 3 s that could not be evaluated, and the report had no uncertain time. | That time goes to a late predicate, which kept only violations, though no gap covered it. | It publishes the doubts of the time that the pair left out. |
| A backlog older than its partner's history got no verdict. | A new pair began silently at the oldest kept event. | It first publishes a gap, from when both were members. |
| A member joined while its partner was retired. A state of the partner's backlog that ended just before, within epsilon, was not matched. | The pair had swept only its first moment, which did not count as having passed over anything. | That moment is judged late too. |

To let doubts through the late predicate's filter was not enough. It dropped its open span after each turn, and reports counted a late doubt only if it was a gap with a message.

`TestALateProcessMeetsAnIntervalWhoseOpeningHasExpired` expected the second hole. It now expects the gap before the same violation.

**What remains.** Clear time of the first kind has no span, as under any late name. A partner that has been forgotten forms no pair, and only reads by time say that this time has expired.

**Cost.** Two more numbers in a late predicate's checkpoint.

**A false alarm.** The same checker flagged proofs of states whose readings, rounded to 4 ms and skewed, were up to 4 ms apart. It took the rounded readings for true time.
Two runs with the unrounded times recorded had 12 such flags among 4,518 proofs, and every one of those proofs was of a true overlap.
