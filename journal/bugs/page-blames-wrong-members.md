# The page blamed the wrong members, and five smaller faults

A tester tried the page in Chromium at bc6d8532.

| What it showed | Cause | Fix |
|---|---|---|
| Of 30 tenants at 10, the 27th rose to 5000. The list, the evidence and `check` named the first three, with no total. | The judge cites a sum's members in the group's order, and only the first few are shown. | `explain.TermRanker` puts the largest cited terms first, and adds them up. It leaves alone a verdict that has a total, so it can go once every judge gives one. |
| Under a count with `for`, all eight members were red, and three healthy ones were named. | The status has only the group. A stretch has one verdict, whose members may have recovered, so the page fell back on the whole group. | The page reads the members' recent states, and names those that match. So it does for a sum. If it cannot read them, it names nobody. |
| The Clocks panel named three good clocks, when db-7 was 3 s fast. | It took the first names of the uncertain predicate. | Of a group, it names the members whose own states are in doubt for skew, or else only the rule. |
| With over 16 members cited, the timeline shaded time before the violation. | The shade came from the 16 lanes, and the last member to begin had none. | It also goes by `from`, and by the ends of the members with no lane. |
| Evidence said "No verdict has ended it yet" after its node had died. | That sentence alone had no date, and a failed refresh was ignored. | It has a date, and any open evidence says when it has grown old. |
| History refused `00:44:12` and `UTC`, and had a row for each second of doubt. A count's red dots had no tooltip. | A dot is an edge of no length, and the ring's lines through it were always as near. | Both forms are read, touching spans share a row, and a dot in trouble comes first. |

To have the status carry the members at fault would be exact. But that is a change of the judge, which is being replaced. The states are read at the latest instant that the members have reached, so the names can be a moment ahead of the verdicts.

**A wrong guess.** The first ranking in the live list did nothing, since a search returns verdicts without their states. Each of a sum's is now read again by its cursor.

**Tests.** `page_blame_test.go` has the faults. `page_settings_test.go` covers what had never been tried: three shards behind nginx, a folded verdict, and expired ones. The last found one more fault. With no `from`, History did not say that verdicts had expired, since only a read of a range has that note. With `SKEWMON_SCREENSHOTS=DIR` they save what they saw.

**Cost.** While a page is open, each view reads the states of up to ten violated groups and one skewed one, within the view's second. A view is reused for longer if it took long. A listed violation of a sum costs two more lookups, and in History so does any that cites three members or more.
