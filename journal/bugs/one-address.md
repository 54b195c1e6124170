# A sender that was given one node never failed over

**Found by** a tester of the clients, at 70e4bbc4.

**How it showed.** With the address list of the manual's example, nothing was saved once that node died.

**Cause.** Senders took up only nodes that joined later, on the guess that any other was left out on purpose.

**Fix.** A sender whose own list has a member's address uses all members. One that goes through proxies does as before. Readers such as `status` keep to their nodes, since they may want one node's view. A Python test had demanded that a member be left alone, and no longer does.

**Test.** `TestAllSendersTreatTheClustersAnswersAlike`, which puts Go, Python, `send` and `poll` through the same situations.

**Cost.** A sender can no longer be tied to one node by its own address. Go tries unlisted nodes only after 2 s.
