# Fixed: a member with no bounds spoiled the proof of a count's stretch

`test/blackbox -seed 7101` found it, once [epsilon had stopped proving live senders](../decisions/epsilon-proves-only-histories.md). Three members with offsets held for 62.8 ms under `for: 60ms`, and the stretch was only `possible`. Nothing false is published.

**How it shows.** Under `at_least: 2`, a and b give offsets and hold together for 65 ms. If e, which has no bounds, holds from before them, the proof is lost.

**Cause, a guess.** The proof follows one chain of witnesses, and that may go through e, which nothing can place. Epsilon used to.

**What failed.** Two stories that were made up to fit that guess were both proven. A random search through stories of three and four members found this one at once.

**Test.** `TestAMemberWithNoBoundsSpoilsNoProofOfACountsStretch`.

**Fix.** On [the new judge](../decisions/counts-on-the-new-judge.md) a spare witness takes the narrowest clocks. Having no bounds had passed for having the narrowest, and now ranks last.
