# The Python client stopped on a machine whose clock began in 1970

An independent test of the clients gave it a clock that read 12 days after the epoch. In nanoseconds that is also a recent date in microseconds, so the guard against wrong units
refused its first event, and the client stopped.

The guard now passes over an event with `steady`. Its sender has its clock measured, so a wrong time shows as skew. `TestTheUnitOfAMeasuredClockIsNotGuessed` shows it.
