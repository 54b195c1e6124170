# A slow name lookup used up every timeout

**Found by** an independent test that followed public bug reports of other systems.

**How it showed.** With the first of two name servers down, each lookup takes 5 s and then succeeds. `poll --no-answer` proved four outages of
healthy members that it had never asked. No alert reached a healthy webhook, and a Go or C sender never connected. Commands and peers had the same fault.

**Cause.** Each timeout covered the lookup and the host's answer together, and none was over 5 s. `poll` took any timeout for the member's silence.

**Fix.** `base/dialtime` has one timer, which stands still during lookups, for at most 30 s. It learns of them from the hooks that `net.Dialer`
calls, so it also serves `WithDialer` and proxies. Every dial uses it. `poll`'s sampler already discounts only the timeout from a request's
length, so a slow lookup becomes a `gap`. A peer's call may have a shorter deadline than any lookup, so its dial goes on and leaves the connection for the next call.

**The fix's own bug.** Its contexts had no deadline, and `net.Dialer` needs one to share the time between a name's addresses. So a dead first address hid the second, and `poll` proved another
false outage. An independent test of the fix found that. They now give the deadline as it stands (`TestADialerSeesTheDeadlineAsItIsAfterItsLookup`).

**Options that lost.** Longer timeouts would slow every failover, and `poll` would still be wrong at the new length. A cache of addresses would make failover quick
with a name server down, but could post alerts to, or poll, whoever has an old address. Looking the name up first and dialling by address needs our own
choice between IPv4 and IPv6, and fails behind a proxy, where the name may not resolve at all.

**Cost.** With a name server down, a sender's failover takes as long as a lookup.

**Tests.** `slow_lookup_test.go` in `sdk`, `serve/alert`, `cli/client`, `cli/poll` and `cluster/transport`, with the name server of `base/slowdns`. All five failed before.
