# A dense rules file took gigabytes before it was refused

A tester's lead, at 29ccf4dc. A 30 MB body of `rules: [a,a,…]` took a node 3.2 GB and 14 s before its 400.

**Cause.** The YAML library builds the whole document, at about 200 bytes a value, and has no limit or hook for their number. Only bytes were limited, and requests were parsed side by side.

**Done so far.** A node parses one request's rules at a time, and keeps 100,000 mistakes at most (`TestMistakesAreCollectedOnlyUpToALimit`).

**What failed.** Counting the marks that can introduce a value, and refusing over six million, took that body to 0.3 s. A tester then had a valid topology refused: 320,000 edges of eight columns, which `rules apply` lists inline since one is text. That broke a released use for the sake of a request that needs the admin's token, so it was undone.

The library's plugins were read too: one limits depth and aliases, and the other replaces the whole parser. Neither counts values.

**Left to try.** Have `rules apply` send every topology as a table, and then bring the limit back. A table cannot yet say that `"1"` is text, and a new form would stop the old nodes of a cluster in mid-upgrade. It would also shorten the time for which each replica stands while it reads such a list: 7 s for those 320,000 edges. `TestADenseFileIsRefusedInLittleMemory` is expected to fail.
