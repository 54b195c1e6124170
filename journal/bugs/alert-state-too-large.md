# Alerting's saved state outgrew an entry

**Found by** a tester of the clients, at 70e4bbc4.

**How it showed.** With 150 violated rules over 600 long names, no rule alerted.

**Cause.** Each `all` episode was saved with its whole group, in one entry of at most 16 MiB, and nothing is announced before it is saved.

**Fix.** Past 1 MiB of names, a group is saved as a hash. The next leader gets the names back from a verdict or the status. A shared table of names would only have moved the limit.

**Test.** `TestLargeGroupsFitOneEntryAndResolveAfterAFailover`.

**Cost.** A hash for each verdict of a group of over ten. The saved form has new optional fields.
