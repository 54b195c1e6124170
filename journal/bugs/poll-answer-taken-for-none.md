# `poll` gave the `--no-answer` state to members that had answered

A tester's two members both answered 200 for "I am the primary", and exited without reading the request, as health scripts under xinetd do. A reset followed each answer, and the pair was `clear` throughout. With a rule on `!p.up`, they gave a `proven` outage. So did healthy members that refused the poller's certificate: 6 false proofs in one run of 20 s.

**Cause.** The kind of the error decided, and a reset looks the same before an answer, after one, and after a TLS 1.3 server has refused a certificate.

**Fix.** What the member has shown decides first.

| Seen | State |
|---|---|
| A status, and a body that is cut off or never ends | What `--state` makes of the status. It fails if it needs the body, since `12` may be the start of `123`. |
| Some of a header | Unknown |
| A request for a certificate, and then a closed connection | Unknown. The alert may be lost in the reset, and some servers send none. |
| A failed write | Unknown. Go's transport may report that while an answer lies unread. |
| Nothing | `--no-answer`, as before |

To count any byte on the connection was simpler. But a member that completes its handshake and then hangs is what `--no-answer` is for. To read the body only if `--state` uses it would reset healthy members' connections.

**Tests.** `TestAMemberThatSaidAnythingIsNotSilent`, of whose ten cases eight failed, and `TestAMemberThatHangsUpAfterAskingForACertificateIsNotSilent`.

**Cost.** A member that dies in mid-request leaves one more poll of `gap`. Behind a TLS proxy that asks for certificates and hangs up, a dead member is unknown for good.
