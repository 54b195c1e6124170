# A run whose first acknowledgement was lost saved its states twice

An independent reading of the SDK found it. A run's first frame is saved, the acknowledgement is lost, and the run is cut off until that frame has expired. A node took
the resend for another run's, so the run took the next number and saved the same states again, to be judged a second time.

A node now knows the resend by the hash that each incarnation keeps of its first event, as it already did over HTTP, and acknowledges it.
`TestAFirstFrameThatExpiredUnacknowledgedIsSavedOnce` shows it.

Once the name is forgotten there is no hash. Both clients now remember whether an earlier attempt may have been saved. If so, they begin again with their current state
and report a loss, and send nothing a second time. `TestWhatAForgottenRunMayHaveSavedIsNotSavedAgain` and its like in Python show it. The cost is that such a run drops
its backlog even if the earlier attempt was not saved after all.
