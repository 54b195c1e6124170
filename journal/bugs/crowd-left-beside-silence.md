# A crowd that had left barred new names while one process was silent

An independent test of the operator's tools found it, in the fix for [a crowd that had left](crowd-that-left.md). 113 processes took a shard past its budget, and all left, just after a process of another rule went silent.
New names got 429 for as long as that one was waited for, which is an hour by default.

Any process may have relayed a message, so none is forgotten while a predicate has yet to judge its time. A full budget ends such a wait with a seal, but that goes by the bytes charged, which leave out most last events.

A crowded shard now seals, after 5 s of silence, the processes that keep it from forgetting those that have left. It does so only if that frees a sixteenth of the budget, and those that stay leave as much free.
`TestACrowdThatHasLeftBarsNoNewNameThoughAnotherIsSilent` and `TestACrowdThatStaysHasNobodySealed` show it.

The cost: that process loses its unsaved events, as under a full budget, even if no new name is asking.

At first, what the leavers hold was taken to be the spool less the newest events of those that stay. The spool also has older events, so one tiny leaver got a live process sealed, as an independent test of the fix found.
It is now the sum of the leavers' own newest events. `TestATinyLeaverHasNobodySealed` shows it.
