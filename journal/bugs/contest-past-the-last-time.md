# A contest could end after the last time that can be read

A tester's fuzzer met it, at 29ccf4dc. A name was contested while its clock read nearly the greatest time, in 2116. Its exported `contested` range ended later than that, so `explain` could not read its own trace, and gave 500.

The range is now cut at that time. `TestAContestIsExportedWithTimesThatCanBeReadBack` shows it. It costs nothing.
