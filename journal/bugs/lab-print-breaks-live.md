# A program that printed ended a live run

**Found by** a tester, at 29ccf4dc.

**How it showed.** Your lab program prints to standard output. A live run ends with an error from gob.

**Cause.** `live.Work` speaks gob on standard output.

**Fix.** Workers write their notes to a pipe of their own. Pointing `os.Stdout` elsewhere would have missed what a program prints in `init`.

**Test.** `TestALiveProgramMayPrint` in `internal/lab/experiment`.

**Cost.** None.
