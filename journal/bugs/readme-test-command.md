# The README's test command failed on a large machine

A tester found it at 29ccf4dc. On 32 idle cores, `go test ./...` made 12 fault tests miss their 10 s, twice in two runs. CI passed, since it ran another command.

**Cause.** Go runs as many packages at once as there are cores, and each package's property tests use all of them. So the larger the machine, the smaller a real cluster's share.

**Fix.** `scripts/test` runs two packages at once, or four from 16 cores on. The README gives it, and `.ci/run` calls it. No test's limits changed.
