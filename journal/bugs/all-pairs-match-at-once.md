# Open: a large group whose members all match stops its shard

A rule `over: pairs` keeps a line for each pair that is violated or in doubt, and nothing limits how many. The old judge stopped at two million, and called the rule full.
With 700 members in one state, the judge alone took one step of 1.4 s for 244,650 pairs, and then held 314 MB. By that, 3,000 would take 25 s and 6 GB. That was not run.
A node that runs out of memory so would do it again after a restart, until it is given more.

**Cause.** Every member with a short window moves in the same step, and each pair that meets is visited in it. [A visit yields](dense-burst-stops-shard.md), but their number has no bound. The budget learns of the cost only afterwards.

**Left to try.**

- Move members only until a step has so many meetings. That bounds the step, but not the memory: all those violations stand at once.
- Past a limit, give a member one verdict for all its further pairs, as for its gaps. That bounds both, but it calls time `uncertain` for want of room, which needs a sentence in the contract.
- Keep a standing violation in a few words, and raise its line again when either member changes. That is perhaps 30 times as many pairs in the same memory.

`TestAGroupWhoseMembersAllMatchIsJudgedInShortSteps` is expected to fail.
