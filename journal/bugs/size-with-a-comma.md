# `1,5MB` was read as 15 MB

**Found by** an independent test that followed public bug reports.

**Cause.** The library that parses sizes drops commas. `--rate`, `--disk` and `--disk-limit` all used it.

**Fix.** They share one parser, which refuses a comma and says why. `1,000MB` is refused too, since it means a thousand in one country and one in the next.

**Test.** `TestASizeWithACommaIsRefusedInEveryFlag`.
