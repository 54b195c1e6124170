# The order of arrival changed the violations

The journal had left two such cases open, and an independent test of the clocks showed both on real nodes.

## A change of epsilon

A clock stepped 9 ms ahead and back, in time to which a change from 25 to 5 ms applied. If the change came first, the step was `uncertain`. If the events came first, it gave two `proven` violations.

Saved events were read again under the new epsilon only in their process's newest chunk, since each chunk begins from a memo that history never rewrites. All are now read again,
and the track keeps new memos for those chunks until they expire. Reading each chunk from its old memo was tried first. That left the clock in doubt for good after its step was undone.

`TestANarrowerEpsilonAppliesToAllThatWasSavedBeforeItWasAskedFor` shows it. **Cost:** a change of epsilon decodes what is saved past its time three times, in one step. That is little, unless judging is far behind.

## An offset that is contradicted later

`a` and `b` overlap by their offsets, and the violation is `proven`. A message from `a` to a third process, `c`, shows that `a`'s offset is false. If `c` is saved first, the violation is only `possible`.

This is not fixed, and no monitor could fix it. Take these two runs, in which `c` is cut off for a minute:

| | Run 1 | Run 2 |
|---|---|---|
| `a` | Its offset is true. | It is 4 ms fast, and its frames take 4 ms longer. |
| The message | It takes 1 ms. | It takes 1 ms, so by the offsets it arrives 3 ms before it left. |
| Saved within 10 s | The events and arrivals of `a` and `b` | The same |

Nothing that is saved names `c`, since a stamp is recorded only by its receiver. In run 1 the violation must be published within 10 s, as `proven`, and may never be retracted. So it is in run 2.
A shorter delay of `c` could be waited out, but only by holding every proof by offsets for a receiver that may not exist.
