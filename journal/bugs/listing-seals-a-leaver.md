# Listing a process that had left had its backlog refused

**Found by** an earlier test's script, when it was run again.

**How it showed.** A pattern's member was given up on, and restarted while it was cut off. A change of rules then listed it. Its backlog got `too_old`, and the time of its violation had no verdict.

**Cause.** A listed process's gap is kept 5 s behind the present, so that it holds up no predicate. That began at once, and so closed time from before the listing, which held up nothing.

**Fix.** The gap grows only once it would pass the label from which the process is awaited. A backlog that comes over 5 s after the listing is still refused, as any listed process's is.

**Test.** `TestALeaverThatIsListedHoldsUpNothingBeforeThat`.
