# A dense rules file took gigabytes before it was refused

A tester's lead, at 29ccf4dc. A 30 MB body of `rules: [a,a,…]` took a node 3.2 GB and 14 s before its 400.

**Cause.** The YAML library builds the whole document, at about 200 bytes a value, and has no limit or hook for their number. Only bytes were limited, and requests were parsed side by side.

**First step.** A node parses one request's rules at a time, and keeps 100,000 mistakes at most (`TestMistakesAreCollectedOnlyUpToALimit`).

**What failed.** Counting the marks that can introduce a value, and refusing over six million, took that body to 0.3 s. A tester then had a valid topology refused: 320,000 edges of eight columns, which `rules apply` lists inline since one is text. That broke a released use for the sake of a request that needs the admin's token, so it was undone.

The library's plugins were read too: one limits depth and aliases, and the other replaces the whole parser. Neither counts values.

**Fix.** The count is back, at four million values, and now comes with a way round for every topology that a file can give. Where the lists would pass the limit, `Marshal` writes each topology as a table with quoted text, after checking that it reads back the same. Old nodes read such tables already. Text that looks like a number cannot be written so, but only an inline list can hold any. Rules that a cluster has saved are read whatever their size.

A limit of one million would have bounded the memory at a quarter. But the docs say that a million edges fit, and a program may list them inline, at three values each. To parse long lists in pieces would need no limit, but needs a YAML scanner of our own to find the pieces.

**Tests.** `TestADenseFileIsRefusedInLittleMemory` has five forms of file just past the limit, each refused in less memory than its size. Its first form, of 100,000 values, is within the limit and takes what it did. `TestAMillionEdgesMayBeListed` and `TestATableWithTextIsMarshalledWithinTheLimit` guard what the first attempt broke.

**Cost.** One pass over the bytes. Within the limit, a value still takes about 200 bytes, so a file can take 0.8 GB, or twice that as keys with no values. The count takes commas within text for values too, so a large inline table should use spaces.
