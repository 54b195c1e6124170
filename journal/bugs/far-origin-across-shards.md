# A lead that only two relays in different shards show was missed (fixed)

An independent test of [the fix for far origins](far-origin.md#an-independent-test) found it, on three real nodes with three shards.

An unmeasured clock is 3 s fast, and its frames take as long. So do those of its first receiver, whose receipt therefore proves nothing. Only the next relay is prompt.
A far clock has dragged the HLCs, and the chain takes over 1 s to reach the origin's partner, so no search goes back that far.

The proof needs both relays' events in one shard, and nothing copied the first, since no predicate waited for it. 6 of 12 pairs were `clear`. On one shard none of 6 was.

| Option | Result |
|---|---|
| Tell a relay's home by when each of its messages had left | Not built. The latest message of each sender is not enough, since a later one gives a weaker bound. The questions must wait for frames that are any time late, and outlast a change of leader. |
| Ask only from the late relay, whose receipt is early | Not built. No shard can look up receipts by their sender, and a lead can be spread over hops that are each barely early. |
| Copy every relay that a dragged receipt lacks | **Chosen.** It was first set aside as too dear, without a measurement. |

A receiver already notes the relays that its search on saving lacked, and searches again once they are saved. Those notes now ask for a copy, if the receipt's HLC is over 1 s past its arrival:
no other receipt can prove such a lead. What the search then finds is a sighting like any other. No new message or log item was needed.

| Choice | Why |
|---|---|
| Those notes are kept apart from the receiver's others | A note keeps its oldest receipt. Among healthy clocks that may be an hour old, and the copy would start there. |
| The HLC decides, and not the note's lead | Once all HLCs stand at one value, the lead is 0. |
| Each absent relay gets a note, with no lead | The search noted only the worst. One that never came would hide the others. |
| Only the receiver's home asks | Two copies that talk to each other would otherwise keep each other copied. |

On three real nodes with three shards, 24 of 24 predicates are now `uncertain`, from the same moment as those that were before. With two late relays and a node killed just after the chain, 12 of 12 pairs are.
`TestALeadCountsThatOnlyTwoRelaysInDifferentShardsShow` shows it.

**Cost.** 60 HTTP senders with good clocks passed 500 messages a second at random, on three shards. Each figure is from one run. Every verdict was `clear`.

| HLCs | Which of the talkers rules name | Events saved for each one sent, before | After |
|---|---|---|---|
| Not dragged | 6 | 1.0 | 1.0 |
| An hour ahead | All | 2.5 | 2.5 |
| An hour ahead | 6 | 2.2 | 2.5 |
| An hour ahead | None | 1.0 | 2.5 |

So predicates already caused most of that copying. In the last row, the nodes' CPU time rose from 14 s to 19 s. The Go SDK's usual receipts start no search, and ask for nothing.

**What that left.** The search itself could stop too soon, on any number of shards. [The fix for that](far-origin-unsearched.md) built the first option after all, and removed this copying.
