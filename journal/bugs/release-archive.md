# The release archive had dead links and an example that did not build

**Found by** a tester, at 29ccf4dc.

**How it showed.** 25 links in its docs led to files that it lacked, and `ownprogram` had no `lab` package to import.

**Cause.** The archive had a chosen list of folders, and nothing checked what those refer to.

**Fix.** It has all the source. A longer list would go stale in the same way.

**Test.** `scripts/try-install` checks the links and builds the examples in the archive.

**Cost.** An archive is about 10 MB larger.
