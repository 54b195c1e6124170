# An identical resend of an expired incarnation was refused

An independent check of clients' records sent an earlier run's events again after they had expired. Expiry had dropped all trace of the run, so they got `sealed`, and
the second such request was taken for a live rival, which made the present run uncertain.

A track now remembers the extent of its last 64 expired incarnations, and a resend within one is acknowledged. To acknowledge anything old enough was set aside,
since a restart on an earlier clock looks the same. `TestWhatCannotBeComparedIsRefusedAsExpired` shows what became of that. Each remembered incarnation costs 40 bytes.
A resend of an incarnation before those, or of one that expired under the previous release, still gets `sealed`.
