# An outage just before two members joined was clear

An independent test of the judge found it, on good clocks. The last server went down just before a healthy member joined, though its label was later. A second member then joined, not yet up. The outage had no verdict.

The search left out the healthy joiner, and cited the second. That interval surely began after the first joining, so the search gave up. It did the same if an older member's newest interval began after the joining.

Such an interval now gives way to its member's earlier one. If there is none and the member is new, it is left out too. `TestAnOutageBeforeTwoJoiningsIsReported` and `TestAnOutageBeforeAJoiningIsFoundInAnEarlierInterval` show it.
