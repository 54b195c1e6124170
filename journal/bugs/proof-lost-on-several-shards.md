# A proof by messages was lost on several shards, or through a slow relay

**Found by** an independent test of clocks and causality, in the sixth release. `TestRelaysAndShardsChangeNoAnswer` found the fourth to the sixth.

| How it showed | Cause | Fix |
|---|---|---|
| An overlap with messages both ways was `possible` on three shards, if a member had also heard from a dead relay. | It waited for that relay, and not for its open intervals' next events. After 5 s it asked again, and could not wait for the answer. | It waits for either. |
| The same for busy members, by reading | Each answer was about an event that was no longer the newest. | A chain to an earlier event of the interval serves. |
| Messages through a relay that was 10 s slow proved nothing. | The search for a proof goes back 5 s, and went by the relay's own readings. | An unmeasured event is too old only if its HLC is too. |
| A proof through two relays, of which one was slow, stopped at a shard's edge. | Only refutations followed stamps past the dates into other shards. | Both are one walk. |
| A pair that one shard reported was `uncertain` on three, under a drag. | An event that is lost past the dates casts no doubt, but an answer did not say where it lay. | Such an answer is followed by a question that stops at the dates. |
| The same, if the relay was copied | What a copy lacks for good was asked of its home only if the walk had left the shard anyway. | It always is. |
| By reading: a chain through a relay that was a second late was missed, if another was dead. | An answer names one event that it awaits, and only the first question of each relay is asked again. | Each is searched once more, a second before it is due. |

**The first fix was not enough.** The original story still lost its first proof in 10 runs of 12. The leader had missed that question as it began, and its review committed nothing, since "still awaited" seemed to be no news.
So the candidate never had a first answer. A review now gives one. I had first blamed a slow machine.

A node of the sixth release takes the new kind of question for an ordinary one, so during an upgrade such a pair may stay `uncertain`.

**Tests.** `TestAProofFromAnotherShardIsNotOutrunByOpenIntervals`, `TestMessagesProveThroughARelayHoweverSlowItsClock`, `TestAReviewAnswersEachQuestionThatHasHadNoAnswerAndNoOther` and `TestAQuestionThatAwaitsARelayIsSearchedOnceMoreBeforeItIsDue`.
