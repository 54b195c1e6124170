# Open: the second and third releases' clients mishandle a resend of expired events

A tester showed both halves at 29ccf4dc. Their Python client retries the 410 for ever. Their Go SDK is told `saved` for a frame that was not compared, which is false if a second writer has used its incarnation.

[The entry on that refusal](bug-expired-resend-unread.md) shows that a node cannot tell the two resends apart, and what each other answer does to those clients. `sealed` would end the false `saved`,
but makes every honest Go sender drop its buffer. Not yet tried: to give that answer only for a frame that is dated after the oldest kept event, and so cannot be a resend.
That would only narrow it. A sender that was cut off has old frames, whether the expired events under their numbers were its own or another writer's.

`TestTheThirdReleasesSDKIsNotToldThatAnUncomparedFrameIsSaved` is expected to fail. The Python half has no test here, since it needs that release's client.
