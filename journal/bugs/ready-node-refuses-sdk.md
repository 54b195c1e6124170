# In mid-upgrade, a ready node saved nothing for a Go sender that knew only it

A tester found it at 29ccf4dc. `/readyz` and HTTP senders got 200 from the first upgraded node, and from the last old one, while `Flush` failed after 25 s.

**Cause.** A node with nothing to judge told the SDK that it was not ready, on the ground that any other node would do. The SDK tries only the nodes that it was given.

**Fix.** A client that has waited at such a node for a second is told that it is ready, and is then sent to the shard's other nodes by `Moved`. That needs nothing new of the SDK.

To say so at once was simpler, but a client that is moved keeps only the addresses that it was sent to. [The handover](../decisions/handover.md) records what that cost clients which had all three.

**Cost.** Such a sender pauses for a second or two at each step. A node that still runs 29ccf4dc has the fault until it is replaced.

`TestASenderThatKnowsOneNodeIsSavedAtEachStepOfAnUpgrade` shows it.
