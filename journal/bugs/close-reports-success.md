# Close reported success for unsaved states

An independent test of the clients found three ways: Python's `close` after the process had stopped, Python's `close` called again after it had failed,
and Go's `Client.Close` after a process's name was taken. Each took "nothing left to do" for success.

Python's `close` now always ends in `flush`, which reports what is unsaved, and the last loss is never used up. A Go `Client` keeps the first reason why
any of its processes ended with something unsaved, unless the program abandoned it. `TestAClientsCloseTellsOfAProcessThatStoppedWithAStateUnsaved` and
`test_close_raises_each_time_if_a_state_is_not_saved` show it.

Python's `close` now raises `SupersededError` for a process that lost its name, as Go's `Process.Close` did already. Leaving `with` only logs it.
