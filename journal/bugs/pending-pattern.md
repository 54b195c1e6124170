# A pending change to a pattern applied at once

An independent test of the judge changed a list of names to a pattern, an hour ahead. A clean restart then ended the pair until that hour was over.

The pair carried on into the new group, and was told at once that its members could leave. The pattern that would admit them again did not apply yet.

A pair now keeps for life which of its members may leave, and a change of that queues a successor. A successor with the same terms takes over its predecessor's place in the events, so a lasting violation is not reported again. Matching the open intervals quietly instead would have lost one that opens exactly at the change.

`TestAPendingPatternLetsNoListedProcessLeave` shows it. The upgrade mends a pair that is still running. It cannot mend one that has ended, since the listed group is no longer known: applying the rules again does. A group of over 2,000 no longer repeats its lasting violations when only its members change, and its test now expects that.
