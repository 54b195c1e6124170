# Open: under `--no-answer`, a proof can span a state that was not seen

A tester found it, and 29ccf4dc has it too. A member led for 900 ms in every 4 s, while one request hung. With `--no-answer '{"leader":false}'`, "no leader for 10 s" was `proven`.

**Cause.** `sampler.unwatched` leaves out the time of a request that timed out, since the member could have answered at any instant. That holds for a frozen member, but not if only one request hangs.

**Left to try.** A gap for each timeout would [end all such proofs of a frozen member](bug-poll-hiccup.md). A gap only beside an answer would not. No fix was tried. A `--no-answer` state that no answer gives, as with `"up": false`, already has gaps at both ends.

`TestOneHungRequestDoesNotJoinTheAnswersAroundIt` is expected to fail.
