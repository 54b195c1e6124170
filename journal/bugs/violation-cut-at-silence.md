# Fixed: a violation that went on in a member's silence counted only until then

A tester of the fixes found it, and 29ccf4dc has it too. A count held from 1 to 12 s. One member was cut off from 2 to 14 s, and then saved everything. The violation was reported at 1 s, but a read of 5 to 10 s has only the `gap`, and the report has 1 s violated and the rest uncertain. Nothing is called `clear`.

**Cause.** The retrial found the same witness, and omitted it, since [each is reported once](retrial-guesses.md).

**Fix.** It now saves an *extension* for the time that no published violation covers. That is a late verdict with a fixed message, so the log's format is the same. Followers, alerts and counters pass over it. Reports count its time, and a read by time shows it where it lacks the first verdict. A witness that stood when the silence began, and that nothing has told of, is published as usual.

The true-time test now requires a violation for every slot that had one. Each step removed some of its failures:

| Step | Seeds that still fail |
|---|---|
| Extend only a witness whose mark adjoins | 24 of 1,500 without `for` |
| Also one that returns after another has stood in | 11 of 1,500, all with [a bad bystander](silent-relay-blames-all.md) |
| Also stretches | 27 of 4,000 |
| Follow a stretch past the member's return, since its rest may be too short for the rule's own search | 1 of 8,000 |
| Join its parts across a change of members | 3 of 20,000 fresh ones |

**Cost.** A retrial scans the rule's 1,024 marks for each witness that it omits, and runs on for up to one `for` while a stretch lasts. An extension that does not adjoin its verdict is shown beside it in a wide read, with its message.

`TestAViolationThatWentOnInASilenceIsKnownToHave` and `TestAGroupsVerdictsAgreeWithTrueTime` show it.

## Two silences

In seed 8110238 and three others, two members stalled together and returned in turn, and the last part of a stretch stayed `uncertain`.
The rule's own search had ended the stretch in doubt, but that span was still growing, and unpublished. The retrial took the violation to stand for ever, and so had nothing to add.
It now asks the search whether the violation goes on. `TestAStretchThroughTwoSilencesIsKnownToItsEnd` has the four seeds, and 6,000 around them pass.
