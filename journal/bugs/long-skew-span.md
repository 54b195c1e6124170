# A skew span of the present lasted 1.77 s

Fixed. `test/blackbox` showed it once, with seed 8202. The span's status was right, and no release had the fault.

**Cause.** An outage of 1.7 s left a skewed pair of a large group that much to judge at once. `skipWindow` passed it in one move, and covered it with one call.
A timeline cuts a span only between calls. Three other pairs of that clock had spans of 1.26 to 1.47 s, within the half second that the checker allows.

**The checker was right.** It had taken backlogs for the present before. But this span was read before its first second was 2 s old, so that second was not past.

**The fix.** The skip over clear time already covered it second by second. Both now use `coverBySeconds`, and past time still joins into one span.
To end the scan at each second was not built: a disputed pair can land only on certain messages, so it would have to step more.

`TestSkippingInASkewWindowCutsThePresentIntoSeconds` gave a span of 1.8 s before. The test that compares skipping with stepping joins adjacent spans, and so could not see it.
