# A dispute that an earlier release had wrongly ended stayed ended

A tester showed it at 29ccf4dc, from a lead in [the first fix](message-half-explained.md). A sender began 2 s fast, wrote to a partner that was 40 ms slow, and stepped right. ddd3f41 ended the doubt.
After the upgrade, 8 of 8 true violations lay in `clear` spans.

**A wrong guess.** I took the checkpoint to have no trace of an ended dispute, so that the kept events would have to be searched. But each process sums up its early messages, for predicates that start later.

**Fix.** On opening an earlier release's checkpoint, every predicate takes up the doubts that a new one would (`detect/recall.go`). That also cures the fourth release's [doubt that a slow message ended](slow-message-ends-doubt.md).

That alone changed nothing for this case. The conversion credited such a sender with the message's whole lead. It now takes up where the clock stood, which that release had kept.
A folder that has passed through the fourth release has that credit on top of the clock's real move, and is known by a sum of over one and a half leads.

**That made a new bug,** which a tester found. A slow message has less of a lead than its sender's clock, so a true move alone can be that large. After an upgrade from the fourth release,
a clock that had been set right was in doubt again, and 8 predicates of 8 missed a violation; now 0. Credit is now withdrawn only from a dispute that bears the marks of the conversion (`mayHaveCredit`).
`TestOnlyADisputeThatTheFourthReleaseEndedOnCreditIsOpenedAgain` shows it. The third release's dispute with a bad sender that got no credit has the same marks, so a slow message of that kind may still reopen its doubt.

**Test.** `TestADisputeThatTheThirdReleaseWronglyEndedIsOpenedAgain`, for pairs, quiet pairs and `all`, with the events kept and expired. A partner that is right stays `clear`.
On real nodes, 0 of 8 are now `clear`, straight from ddd3f41 and by way of 29ccf4dc.

**Cost.** An unmeasured sender that was over 1 s ahead at a message, and has not been seen to move back as far, is in doubt again until its next message to that partner.

**Not covered.** A large group's quiet pairs are taken up for early messages, but not for [measured skew that had lapsed](measured-skew-lapses.md). That is from reading, and did not show in a group of 31 on real nodes.
