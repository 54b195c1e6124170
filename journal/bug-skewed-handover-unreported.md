# Open: a handover between skewed clocks gets no verdict

Under `pairs` over a pattern, a closes at 100 ms and b begins in a matching state at 102 ms. b's `offset` allows 10 ms each way, so the two may have overlapped.
The old judge gives an empty `uncertain` span with reason `skew`, and `check` exited with 3. The new one says nothing of the pair, and `check` exits with 0. With an `offset` of 50 ms, the same happens for a start at 120 ms.

A separate simulator with a true clock lost one real overlap so, in about 1,000 traces. `TestAHandoverOnSkewedClocksIsNotPassedOver` shows it.

**Cause,** by reading. `findSkew` drops the candidates that lie in skew, and counts on the skew's span to cover them. But by their dates the two were never members together, and time in which a member is away has no spans.

**A fix** must publish an empty span, marked `ended`, for a match that is dropped there. `violate` does the like for a violation. It has not been tried.
