# A live run ends with an error from gob

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** Your lab program prints to standard output. A live run ends with an error from gob.

**Cause,** from reading. `live.Work` speaks gob on standard output.

**Left to try.** Point `os.Stdout` at standard error in the worker.

**Test.** `TestALiveProgramMayPrint` in `internal/lab/experiment`.
