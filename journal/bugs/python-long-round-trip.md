# One cut left the Python client with tiny requests

An independent test of the clients cut a path with a round trip of 1.1 s once. Requests shrank, and grew only after one that took under a second, so the backlog grew for ever.

They now grow after one that took under a second more than the quickest since the last error. `test_requests_grow_however_long_the_round_trip` shows it.
On a slow link, a request may now time out once more before the size settles.
