# One team's fleet or uploads block another team

**Open.** Found by an independent test of clients and teams. No fix has been tried.

| What happens | Cause | Test |
|---|---|---|
| Once one set's patterns match enough processes, such as five `pairs` rules over 1,800, every set's `rules apply` gets 400, even one that only removes rules. | The limit on predicates is checked on all sets together, whatever the change adds. | `TestOneSetsLargeGroupsBlockNoOtherSetsChange` |
| Eight uploads that claim 32 MiB and send nothing have every other HTTP sender refused at that node, for a minute. | The claimed length is reserved from one budget for all tokens. | `TestUploadsThatSendNothingRefuseNoOtherSender` |
