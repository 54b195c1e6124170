# Fixed: a violation seemed to outlast its closed members

Testers noted the first and the last of these, and the second showed while they were reproduced on a node.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `explain` said of a stretch whose listed members had closed that no verdict had ended it yet. | The judge waits for their restart, and publishes nothing. | It looks for the end of each cited run. A pair's stretch has then ended, and an `all` rule's was last known to hold. | `TestAStretchEndsWhereItsProcessesClose` |
| Without `for`, a read of any later time had such a violation. | The same: the frontier said that it may go on. | It says so no longer once a member that it waits for has closed. | `TestAViolationDoesNotGoOnOnceItsProcessesHaveClosed` |
| A count with no `size` was briefly `clear` as `poll` stopped: 1 µs here, and 20 ms for the tester. | `poll` ended its streams in turn, so the group was too small for the count before it was empty. | It ends them at one moment. | `TestAllTargetsEndAtOneMoment` |

**Cost.** Up to three more look-ups for each cited process, in `explain` of a stretch that no `clear` span has ended.

Such a count is still `clear` as `poll` starts, until enough members have their first event. That is true of the group as it then is, and `size` makes it a `gap`.
