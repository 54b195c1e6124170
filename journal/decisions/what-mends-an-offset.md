# What mends a contradicted offset

**The problem.** [Contradictions lapsed with time](../bugs/contradicted-offset-lapses.md), and a message that came under epsilon early contradicted nothing. Both gave false proofs.

An arrival or a message bounds a clock's error on one side only. So a later one that shows nothing is no evidence: it may just have been slower.

## Arrivals and bounds

The clock's record keeps the error that was shown. The offset is believed again after one of these:

- A step, or a new offset, that puts the record within it.
- A narrow measurement, or an estimate, that agrees with it.
- A restart.
- If it was out by at most epsilon: a different offset, once prompt arrivals have agreed for a period of 5 s. The nodes' own error can be that large.

| Tried | Outcome |
|---|---|
| Prompt arrivals alone mend | Not built. An error of 8 ms would be mended by any path of 6 to 15 ms. |
| A different offset and prompt arrivals mend any error | A false proof in the test with rare posts. A backlog's lead rises through zero, and twice a post ended just there. |
| A disjoint offset mends, as before | A wavering daemon mended itself each second. |

**Cost.** If the nodes' clocks fall behind by more than a sender's offset and its path allow, an unmeasured sender with a true offset has no proofs until it restarts. It used to have them 10 s after the nodes were set right.

## Messages

A receiver with an offset keeps, for each sender, how far an early message has shown it to be past true time. Its drag is the most by which any reading has reached it early, by any chain.

- If a partner's lead is more than that one's offset allows, the two offsets prove and refute nothing, until the receiver restarts. Over epsilon, the pair is in doubt for as long.
- If only the drag is more than the two offsets allow, it may be a third clock's. They still refute, but prove only what epsilon would.

At first four leads were packed into the early senders' names, so that no format changed. [That forgot a fifth partner](../bugs/forgotten-contradiction.md), and they now have a field of their own.

| 200 generated stories of pairs | Proofs with true offsets | False proofs beside one false offset |
|---|---|---|
| Before | 3,886 | 451 |
| A proof must outlast the drag itself ([tried earlier](../bugs/proofs-that-rest-on-claims.md), where the count before was 431) | 3,637 | 201 |
| Any drag that the offsets do not allow also ends their refutations, and voids them if the partner was ever early | 3,492 | 147 |
| **As above** | 3,508 | 147 |

A drag is the error less the message's trip, so to outlast only that leaves false proofs of up to a trip.

| Also tried | Outcome |
|---|---|
| The third row, which keeps only names | True offsets gave `possible` for states that they had refuted, since a third's drag was put down to the partner. |
| A full list of senders voids every partner's offset | A hub with four fast senders lost all its proofs. |
| The lead by readings, against both present offsets | Clocks that wandered, and said so, stayed void. By true time, only a sender's own wandering does that. |

**Cost.** 10% of the proofs by true offsets in these stories, whose clocks are up to 2.5 ms apart and talk. Where no message has come early, nothing changes.
A sender that was ahead and said so, and has since been set right, cannot be told from a liar. And once a member with an offset has had an early message, its group is searched by epsilon, so a stretch that is up to epsilon short of its `for` can be `possible`.
The oracle now accepts either answer in just those cases. Three stories and one test of `check` had expected a false proof, and now forbid it.

The false proofs that stay are [those that no early message between the two precedes](../bugs/false-offset-unseen.md).
