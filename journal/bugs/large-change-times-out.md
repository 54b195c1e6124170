# A large change of rules never finished

A tester found it: `rules apply` of 320,000 edges with a column of text timed out in 3 runs of 4.

**A wrong guess.** It was taken for a regression, since 29ccf4dc had finished in 41 to 57 s. On a busy machine that release fails too, and both read the file in about 7 s.

**Cause.** The control shard's replica read the source again, to learn which rules stay as they are. It did so within the 5 s that a change may last, and in each attempt. So past some size, no attempt could succeed.

**Fix.** The node that is asked has read both versions, and sends that list along. The source is read again only if another change came first. `TestAChangeIsReadAgainOnlyIfAnotherCameFirst` shows it. On three real nodes, in turn on one busy machine, the change failed after 75 s without the fix, and took 32 s with it.

**Cost.** None to the main job. Each replica still reads the list as it applies it: see [dense-rules-exhaust-memory](dense-rules-exhaust-memory.md).
