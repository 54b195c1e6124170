# A dense rules file took gigabytes before it was refused

A tester's lead, at 29ccf4dc. A 30 MB body of `rules: [a,a,…]` took a node 3.2 GB and 14 s before its 400.

**Cause.** The YAML library builds the whole document, at about 200 bytes a value, and has no limit or hook for their number. Only bytes were limited, and requests were parsed side by side.

**Fix.** The marks that can introduce a value are counted first, and over six million are refused. That body now takes 0.3 s. A node parses one request's rules at a time, and keeps 100,000 mistakes at most. Saved rules load whatever their size.

**Tests.** `TestAFileOfTooManyValuesIsRefusedUnparsed` and `TestMistakesAreCollectedOnlyUpToALimit`.

**What remains.** A file under the limit still costs in proportion: four million values took 0.9 GB and 3 s, and a key with its value counts as one. A lower limit would refuse real rules, since `rules apply` lists edges that have text, at six marks or more each.
