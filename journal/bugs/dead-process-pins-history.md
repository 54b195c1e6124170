# Fixed: one dead process keeps all history from expiring

Found by reading bc6d8532. While a predicate waits for a silent process, everything that any shard has saved since then stays, because any process may have relayed a message. That lasts for `max_silence`, an hour by default.
At the model load it would be about 60 GB under `--disk 10GiB`, which was not run.

**Test.** In `TestADeadProcessKeepsNoUnrelatedHistoryFromExpiring`, under `--retain 5s`, none of an unrelated process's events had expired after two minutes. With no death, 11,500 had. Nobody there ever receives a message, so none can be a relay.

**The new judge did not end it by itself.** It needs only the partners' history, but that lies in the same log as everyone's, and the log is cut at one place. And the other shards still kept all from the oldest undecided time.

**Fix.** After 30 s of waiting, the partners' events are [copied forward](../decisions/expiry-on-the-new-judge.md#a-long-wait), and other shards stop keeping theirs. A pair whose relay has expired by the time that the process returns stays `uncertain`.
