# One bad disk made healthy nodes refuse a shard

An independent test of storage filled or jammed the disk of a shard's first holder, on six nodes. The three nodes that did not hold the shard then answered
429 or 503 for its events, for verdicts, for the rules and for `cluster replace`, for as long as the fault lasted. The other two replicas were saving all along.

Every call went to the same replica first, since it was still serving. Its `disk_full` was taken as the shard's answer. When it was stuck, it was given the request's whole time,
so no other was asked, and it was never marked as a suspect. A replica that was cut off could also answer a survey for a change of rules from its old state.

Now a call first goes round the replicas with a flag that makes any decline which is not sound. While a call is under way, the caller asks every 250 ms whether its replica is still sound,
and leaves it once another is. A temporary refusal, other than a sound replica's overload, sends the call on. A read compares the node's roster and rules with the versions
that the control shard answered with, where it used to trust any local replica.

To send every slow call to a second replica as well would have been simpler, but would double the load just when a shard is overloaded.

`TestEveryNodeAnswersEverythingDespiteOneFault` makes each kind of request at every node, with a full disk, a stuck disk or a cut link, on three nodes and on six.

It costs a timer for each call, and a small call every 250 ms of a long one. During the fault, a request may cross the network once more. A node whose disk sticks
while the roster changes cannot store it, and answers 503.
