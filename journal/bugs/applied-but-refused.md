# A change of rules that applied was answered 409

An independent test that checked a record of requests found it, and so did one of the operator's tools. One replica of shard 0 froze during the request.

The node repeated the change at another replica, which took the first attempt for a rival's. Without `if_version` it would have made two versions.
Each request now has a random number, which is stored with its version, and a repeat gets the first answer.
`TestARepeatedChangeOfRulesGetsTheFirstAnswer` shows it. It costs a few bytes a version.
