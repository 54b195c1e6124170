# A live crash at a run's last moment panicked

A tester found it at fd1cfd73; 32cecf2e had made it. With `at: [300ms]` in a run of 300 ms, the next run ended with `process "tower-0" is already open`.

The crash is clipped to no length. The new worker skipped the outages that began before it, so it suffered this one again, and never closed its processes. It now skips those that have ended.

`TestALiveCrashAtTheLastMomentHappensOnce` shows it.
