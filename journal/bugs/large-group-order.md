# Verdicts went back around a change, in a group of about 16

An independent test of several shards saw a pair's verdicts under the new rule, and then under the old, while members came and went.

A late member decided for each version apart which of its pairs began quiet. A pair could be a predicate in the newer version and quiet in the older, and then nothing made one follow the other. Such a pair could later be judged twice over.

A pair that is raised in one version is now first raised in the older ones. `TestAGroupOfAboutSixteenKeepsItsOrderThroughChurnAndChanges` shows it: about a fifth of its stories failed. It also showed that a late member did not meet the earlier stint of a partner that had since returned, so that violations there were lost. Those partners now get predicates, which costs one for each recent return.
