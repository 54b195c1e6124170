# The page, `status` and `explain` name the wrong clocks, members and lengths

**Open.** Found by an independent test in a browser. The verdicts themselves are right. No fix has been tried, and the causes were only read.

| When | What is shown | Cause |
|---|---|---|
| One clock steps, and others are over half an epsilon out | The good ones are "out of bounds". The page lists three, and may omit the bad one. | `cluster/node/status.go` marks any partner past half an epsilon. |
| A sum's or count's violation ends | For some seconds it is `proven` of every member, with a total below the limit. | `web/culprits.go` reads later states than the status. |
| An `all` rule has a momentary `possible` violation | "The states still held" minutes later | `explain/ending.go` |
| Heartbeats are a second apart, on busy cores | "Set each clock right", of good clocks | |
| A count's member is silent for 6 s | It "was sealed". | |
| Four clocks are far out | The worst may be left out. | |
| A pattern's members start while the page is open | Old lines stay, and the names clump. | |

**Test.** `TestStatusBlamesOnlyTheClockThatIsOut` shows the first. The others have none yet.
