# Flush succeeded after a restore had lost its states

**Found by** a tester, at 29ccf4dc, in Python, and a later one in Go.

**How it showed.** After `restore --replace`, 49 of 51 states were on no disk. The client began a new incarnation, and `flush` and `close` succeeded.

**Cause.** Both clients compared their newest report with what they had been told was saved, and not with what the refusal says is left.

**Fix.** They compare it with the refusal's position, also if the restored stream has been sealed since. Their status shows a loss until a flush has returned it. Two Python tests had demanded the silence, and now demand the error.

**Test.** `TestARestoreThatLostAStateIsTold` and `test_a_restore_that_lost_a_state_is_told`.

**Cost.** A process that returns under a long forgotten name gets the error once too. It has the same answer from the cluster.
