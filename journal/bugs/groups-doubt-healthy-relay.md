# On several shards, groups blamed a healthy relay for half of their handovers

**Found by** an independent test of clocks and causality, in the sixth release.

**How it showed.** Two members passed a token through a relay 500 times a second. One shard called all of that `clear`. On three, 5,000 to 7,400 of 10,000 handovers were `uncertain` for good. One dead relay did the same to those behind it, at 20 a second.

**Cause.** Only pairs asked their questions in batches, since a group's trial changes what it remembers. And a candidate whose 5 s had passed in the queue asked its question, and was published at once with no answer.

**Fix.** A trial can be tentative, so every kind of rule tries the candidates behind one that waits for an answer. One that is overdue still waits for a first answer: 2 s at most, or 0.5 s if that can only prove it.

**Cost.** On several shards a group tries such a candidate up to three times, and any overdue candidate is tried twice. One shard pays nothing.

**Left as it is.** The links between a stretch's witnesses are still asked about one witness at a time. [A backlog that takes over 7 s to answer](questions-outrun-answers.md) is still doubted first.

**Test.** `TestEveryKindOfRuleAsksItsQuestionsInBatches` and `TestSlowAnswersChangeNone`.
