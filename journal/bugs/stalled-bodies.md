# Some routes waited for a body without end

A tester found it, at 29ccf4dc. `POST /v1/superseded`, `retire`, `cluster` and `backups` still waited after 75 s, where a body may take a minute.

**Cause.** Only the two routes with large bodies set the deadline. The export's two routes lacked it too, as did any `GET` that announced a body.

**Fix.** The handler that all routes share sets it for any request with a body. `net/http` lifts it once the body has been read, so a long answer is not cut off. `TestNoRouteWaitsOverAMinuteForABody` shows it. It costs nothing.
