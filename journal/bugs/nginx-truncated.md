# Behind nginx, a read that was cut off looked complete

**Found by** an independent test of the clients.

**How it showed.** A node was killed during `watch --no-follow`, which printed 8 of 100,000 violations and exited 0.

**Cause.** nginx asks in HTTP/1.0 by default. Such an answer ends when its connection does, and a dead process's connections are closed properly.

**Fix.** While an HTTP/1.0 answer is being written, its socket is set to be reset on closing, which also holds after `kill -9`. nginx then breaks off its own answer, so every
reader can tell, with no change to the lines. For proxies that hide even that, the last progress line has `"end":true`, and the commands need it. A last line for all
readers was rejected, since it would break programs that take each line for a verdict.

**Test.** `TestAReadThatIsCutOffBehindNginxFails` and `TestTheCommandsNeedTheEndOfARead` in `test/e2e`.

**Cost.** `watch --no-follow` of this release fails against an older node. Through such a proxy, the line that gives a failure's cause may be lost in the reset.
