# After a cut, poll never saved again on a slow link

**Found by** a tester of the clients, at 70e4bbc4.

**How it showed.** On a link with twice the bandwidth that it needed, nothing was saved 100 s after a cut of 40 s.

**Cause.** The backlog went in requests of 512 KiB, which never arrived in time. `send` and the Python client had each been cured of that alone.

**Fix.** `poll` sizes its requests by the code that `send` uses.

**Test.** `TestABacklogIsWorkedOffOverASlowLink`.

**Cost.** After an outage, requests take a few round trips to grow again.
