# Copying between shards stopped when a replica led for a second time

An independent test of several shards found it, and a test of restarts met it again as `retire` answering 503. A node was restarted, and
later another crashed. Followers then got no more verdicts across shards. A status request copies once before it answers, so it hid the fault.

A call to another node fails once its context has ended, but a call to the node itself did not look. A copying session that had nothing to
commit therefore outlived its replica's spell as leader, and the replica starts no importer until the last has ended. Now every call fails
once its context has ended, which covers the other loops that ask a shard, and so does every round of copying.
`TestAnIdleSessionEndsWithItsImporter` shows it.

The same test suspected a relative. A session's first request can reach two replicas, if one reply is lost. The next request could then go to
the replica that was not heard, which had sent other history, and frames were skipped until the process sent more. Each reply now names its
tap, and the next request must repeat it: `TestOnlyTheReplicaThatWasHeardContinuesASession`.

The fix costs a few bytes in each request.
