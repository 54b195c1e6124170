# A listed process was dropped, if a pattern had named it before

An independent check of clients' records and one of the judge found that a pair ended for good if a member was silent during the change that listed it by name.

Silence asked only the oldest running version whether the member could leave, and then ended all its successors too. Nothing admits a listed process, so none came back.

Each version now works out its own end from its own members. `TestAListedProcessIsWaitedForThoughAPatternNamedItBefore` shows it. The upgrade restarts pairs that were lost so, also under a rule over neighbours. The fix costs nothing measurable.
