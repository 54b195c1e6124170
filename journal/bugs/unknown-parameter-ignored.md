# `GET /v1/rules?version=1` gave another version

The docs say that an unknown parameter is refused. A tester asked for an old version of the rules, and got the newest with 200.

**Cause.** Each handler had to ask for the check, and those with no parameters, or just one, did not. So `POST /v1/events?histroy=true` was taken as live events too.

**Fix.** A route lists its parameters, and the server checks them for every path under `/v1/` before the handler runs. A route that lists none takes none. The page, `/readyz` and `/metrics` take any, since links and probes add their own.

**Test.** `TestEveryRouteRefusesAParameterThatItDoesNotTake`.

**Cost.** A query is parsed twice.
