# A huge `Content-Length` lifted a token's rate

**Found by** an independent test of clients and teams.

**How it showed.** A token of 10 kB a second saved 3.5 MB in 5 s, by sending a bare header that claimed 10¹⁵ bytes after each request.
An honest request of 33 MiB got 413, and cost its token 58 minutes.

**Cause.** The claimed length was charged before it was checked, and its cost overflowed to a negative duration.

**Fix.** A request that says that it is too large costs nothing. One that gives no length is still charged for the 32 MiB that are read. One charge is at most a day, since a node of the last release still passes such claims on.

**Test.** `TestARequestThatIsTooLargeIsNotChargedToItsToken`.
