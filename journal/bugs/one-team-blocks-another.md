# One team's fleet or uploads blocked another team

**Found by** an independent test of clients and teams.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| Once one set's patterns matched enough processes, such as five `pairs` rules over 1,800, every set's `rules apply` got 400, even one that only removed rules. | The limit on predicates was checked on all sets together, whatever the change added. | Over the limit, only a set that grows to over 80,000 is refused. A group that has outgrown its own limit may stay. | `TestOneSetsLargeGroupsBlockNoOtherSetsChange` |
| Eight uploads that claimed 32 MiB and sent nothing had every other HTTP sender refused at that node, for a minute. | The claimed length was reserved from one budget for all tokens. | A body is charged as it arrives, and a team's token holds at most a quarter of the budget. | `TestUploadsThatSendNothingRefuseNoOtherSender`, `TestOneTeamsStalledUploadsLeaveRoomForAnother` |

To count only the rules that a change touches would have let a set pass the limit one rule at a time. A replica that rehearses for an upgrade keeps the old check, since the judge in charge applies that.

**Cost.** An upload can now be refused midway. 100 sets can together pass the limit on predicates by as much again.

`TestUploadsPastTheBudgetAreRefusedUntilOthersEnd` had filled the budget with claimed lengths, and now sends the bytes.
