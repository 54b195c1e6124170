# Open: verdicts queue behind their own saving, and nobody is refused

**Found** by an independent test of the system's limits, in the sixth release and the fifth.

**How it shows.** Nodes are 100 ms of round trip apart, and 200 towers with states of 2 KB make 8,500 violations a second for 12 s. Each second's verdicts come 1.6 s later than the last, up to 20 s, and so do another rule's.
Events are saved in 0.3 s, no frame is refused, and `decided_to` stays 0.4 s old. With no delay at all, states of 15 KB and 5 s on one channel left a bystander's verdicts over 23 s late.

**Cause,** by reading. At most 1 MiB of verdicts is in flight (`host/verdicts.go`), so about that much is saved in each round trip. Refusals look only at the judge's lag, and not at verdicts that are unsaved. Pairs fold by their number, and not by their bytes.

**Not yet tried:** to let more be in flight as the round trip grows, and to refuse senders by the age of the oldest unsaved verdict.

**Test.** `TestVerdictsAreSavedAsFastAsTheyComeBetweenDistantNodes` is expected to fail: at 30 MB a second the verdicts are 10 s late after 15 s. It does not test the refusal.
