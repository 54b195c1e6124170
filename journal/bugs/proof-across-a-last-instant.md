# Fixed: a stretch was proven across a member's last instant

**Found by** 200,000 fresh tight stories on dd2160c0, of which four failed. No release had either fault.

## A false proof (seed 300167823)

A plain `all` rule has `for: 8ms`. A member fails it after 7.5 ms, and leaves 9 µs later. The rest go on for 1.6 ms. The stretch was `proven`.

**Cause.** The failing state and the leaving had one label, since labels never fall. So the witness before ended just where the next began, and the test for a lapse at a change of members asked only for a hole between them.
Comparing the two could not show it either, as the leaver is not in the second.

**Cure.** At a change of members, a link is not sure if any member has a failing state that ends at that label. That covers a joiner's first instant too. The stretch may still be `possible`.

## Three lost proofs (seeds 300000754, 300030682, 300153400)

A count's stretch begins with an unmeasured member, and a spare witness of measured ones could prove it. It stayed `possible`.

**Cause.** The tip copied the witness before its runs were extended. If the whole run lay in one window, nothing extended it again, and the proof was sought only in its first state.

**Cure.** The copy is taken afterwards.

**Test.** `TestVerdictsOfCloseCallsAgreeWithTrueTime` keeps the four seeds.

## The next 369,000 seeds

With those cures, three more failed. The test keeps them too.

| Seed | Fault | Cause | Cure |
|---|---|---|---|
| 320294841 | **A false proof.** A proven stretch went on through a lapse of 5 ms, and was published again under a joiner's name. | A witness that adjoins the one before was linked to every tip that was still kept, and so to one from before the lapse. | Only the last tip to end can be adjoined. |
| 320128518 | A stretch of 30 ms was `uncertain`, and never reported. | One member left 1.3 ms after another joined, but before that by their labels. The group seemed empty, which ended every stretch. | Stretches outlast a vacancy within the reach, as they do any change of members. |
| 320099414 | A sum's stretch was never proven. | A busy unmeasured member's witnesses pushed out the spare, which was not sought again while it stood. | A spare that stands has a place of its own. |

## The next 100,000

**Seed 340099383 had a true violation of 0.36 ms in `clear` time.** A new member was alone between another's leaving and a third's joining, which the labels put the other way round.
The search leaves out all that may have joined later than they seem to. Here that was everyone, so it found nothing. It now keeps the first of them to satisfy the rule.
