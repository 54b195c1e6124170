# A drain gave replicas to a member that was down

**Found by** a lead from a test of the operator's tools.

**How it showed.** With one of six nodes killed, `cluster drain` of another was still moving after 20 s, and would have been until the first returned.

**Cause.** Replicas went to the node that held fewest, whether or not it ran. A new replica must catch up before the old one is removed.

**Fix.** A change of members now passes over those to which its node has no link, unless a shard has no other choice. `TestADrainGivesNothingToAMemberThatIsDownIfAnotherCanTakeIt` shows it.

The evening-out at the end of a split had the same fault, and now passes over them too: `TestASplitGivesNothingToAMemberThatIsDown`. With one of three new nodes killed, `cluster add` hung before, and took 2 s after.
The cost is that such a member gets its share only at the next change of members or split.

With only three nodes left, or if the chosen node fails during the move, the move still waits until that node returns or is replaced. It must, or the shard would be left with two copies.

At first nothing was moved off such a member either, so a healthy newcomer got no replica, as an independent test found. `TestASplitStillTakesReplicasFromAMemberThatIsDown` shows it.
