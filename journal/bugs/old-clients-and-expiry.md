# A limit in part: the second and third releases' clients mishandle a resend of expired events

A tester showed both halves at 29ccf4dc. Their Python client retried the 410 for ever. Their Go SDK was told `saved` for a frame that was not compared, which is false if a second writer has used its incarnation.

**Cause.** Neither knows [that refusal](expired-resend-unread.md).

**Fix, Go.** A process's newest frames are always kept, and the sender that saved them resends those too. So the node holds back its answer until the next frame proves to be the sender's own (`ingest/old_client.go`).
If none comes within 250 ms it answers `sealed`. `TestAnOldSDKIsToldThatExpiredFramesAreSavedOnlyIfTheNextIsItsOwn` replaces a test that demanded the false `saved`.
With the third release's real SDK, an honest resend of 20,000 expired events lost nothing, and the state that a second writer used to swallow was saved.

**Fix, Python.** The third and fourth releases make the same requests, and a retry is cut to a quarter, so it need not reach a kept event. But only the older client repeats a request after a 410.
The sixth such refusal of a measured sender with no `User-Agent` is `sealed` (`api/repeats.go`, `TestOnlyAPythonClientThatIgnoresExpiredIsToldToStartAgain`). Both real clients then raised `SealedError` once, and went on.

**Cost, and what is left.** After `sealed` a client drops its buffer, and says so. That is new for an honest Go sender whose window, which restarts at 250 ms of history, ends before its kept frames.
See `TestAnOldSDKIsToldToStartAgainIfAllThatItResendsHasExpired`. Two executions leave the node the same bytes and the same request:

| Run | The expired events were | "Saved" is |
|---|---|---|
| 1 | The client's own, and the answer was lost | True, and the only answer at which it keeps its buffer and goes on |
| 2 | A second writer's | False |

**Second opinion.** The new test is right to replace `TestOnlyAClientThatKnowsTheCodeIsToldOfAnExpiredFrame`, and is stricter: it keeps the case of protocol 8, and each `saved` now needs a frame that was compared.
The expected failure still forbids the false `saved`. The tester's two scripts needed mending too, and that is agreed.
The Go one read the state 3 s after it was saved, under `--retain 2s`. Read at once, it is missing before the fix and there after it. The Python one did not expect `SealedError`. It now flushes once more, and still fails before the fix.

The review found that the count also caught a later client whose answers were lost six times. Today's client now sends a `User-Agent`, and a refusal whose sender has hung up is not counted (`TestARefusalThatItsSenderCannotHearIsNoRepeat`).
The fourth release's client can still be taken for an older one, if a proxy passes its greetings and swallows six such refusals.

**[The new judge](../decisions/taking-over-from-the-old-judge.md) does not end it.** It lies between those clients and admission, and the two runs above are the same to any judge.

**A second reader rules it a limit,** for both clients. The two runs leave the same evidence, and the first needs `saved` where the second forbids it. The contract's own answer for what "cannot be compared" is a 410, which these clients do not understand.
The node cannot wait for better evidence, since the client sends no more until it is answered. Of the answers that they know only `sealed` is safe in both runs, and the client reports what it drops. The row is gone, and the test now demands that answer.

**A third reading** agrees for today's stored format, and for data that has already expired. The old Python client moves on only at a 200 for its whole request, so no other answer lets it keep its buffer.
But the two runs leave the same evidence only because expiry keeps no digests. Hashes of each sender's last request would settle future cases. They need a new stored format, and were not built.
