# Empty nodes could found a cluster beside a member that was starting

An independent test of the operator's tools started two empty nodes and a surviving one together, and in 7 of 1,900 starts got two clusters. The survivor answered
calls before it had put the roster that it had read into its view, and so said that it had none.

A node without a roster in its view now also says whether it can vouch that it has no cluster, and one that has read a roster cannot.
`TestEmptyNodesFoundNothingBesideAMemberThatIsStarting` holds the survivor at that moment. The fix costs nothing.
