# Security choices

The aim was one command, with no certificate to issue when a node is added. None of these choices was made on a measurement.

| Question | Chosen | Other side |
|---|---|---|
| How peers prove themselves | One certificate for all nodes, under a fixed name and a private authority whose key is discarded | A certificate for each node allows revoking one, but needs the authority's key kept somewhere, and a step for every new node. Any member can already rewrite the log. |
| How clients do | A bearer token for each role, of which nodes hold only hashes | Client certificates are awkward in browsers, curl and Prometheus. |
| Where the page keeps its token | `sessionStorage`, sent as a header | A cookie goes to every port of the host, and brings request forgery back. |
| Other sites' pages | Refuse by `Sec-Fetch-Site` and `Origin` for every method, and check `Host` on loopback | Go's `http.CrossOriginProtection` lets every GET through, and a GET here can hold a stream open. |
| When certificates start | 30 days before they are made | The machines that check them are the ones whose clocks are in doubt. |

One leak was found by reading and not by a test: nodes started by `demo`, `bench` and `verify` inherited the shell's environment, so they
would have sent their alerts to the user's real webhook. Local nodes now get no `SKEWMON_` variable unless `up` passes it on.
