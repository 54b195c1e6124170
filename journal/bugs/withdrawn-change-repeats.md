# A change that was withdrawn at the last moment repeated a violation

It was left over from [the fix of pending changes](pending-change.md). An `all` rule's search has its end taken back when a change is withdrawn. If its members' events were within eight epsilons of that end,
it was too late, and a new search reported the lasting violation again.

The new search now inherits that witness, if the terms and members are the same. It judges it afresh, and does not publish it. `TestAChangeThatIsWithdrawnAtTheLastMomentRepeatsNoViolation` shows it.

Random stories of `all` rules found a second fault there. A checkpoint does not keep the group of a rule that is no longer the newest. So when that rule came back, a replica that had restarted
took its group for a new one, and its state differed from the others'. The group is now taken from the new rules. `TestARestartChangesNothingOfAWithdrawnChange` shows it.
