# Pending rules were shown as in force

An independent test of stalls and status found it. With a change dated an hour ahead, `status` and the page gave its epsilon, version and topology,
and `explain` gave its condition for a violation of the present one. The docs already admitted the like for verdicts from before a change.

A node knew only the newest rules. It now has the earlier versions too. `status` and the page go by the cluster's time, and `status` names the
pending version apart. `explain` goes by the verdict's time. Of a large old version only the settings and conditions are kept.

`TestPendingRulesAreNotShownAsInForce` and `TestAVerdictIsExplainedByTheRulesOfItsTime` show it. It costs up to 256 KiB in each shard's checkpoint.
