# An added node said that it was ready while its replica was dead

An independent test of the operator's tools replaced two nodes and filled their disks. Both answered `/readyz` with 200 and could save nothing. A replica that began as a
newcomer was left out of the node's readiness whenever it did not serve, and that mark was never cleared.

Readiness now goes by the present roster: only a replica that is on its way in or out is left out. `TestAnAddedNodeIsNotReadyWhileItsReplicaIsDead` shows it. It costs nothing.
