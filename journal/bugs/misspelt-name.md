# A misspelt name looked like good news

`watch --no-follow --process cel-33` printed nothing and exited 0, and `GET /v1/events?process=cell-*` was an empty 200. An unknown rule was already refused, but not the `C` of `RULE/via/C`.

The difficulty is that a right name may have no events either, because its process has yet to start.

| Option | Result |
|---|---|
| Refuse every name that has saved nothing | It breaks a follower, and a program that polls, which start before their process. |
| Refuse only what no rule covers | `cell-333` passes under the pattern `cell-*`, and so does the pattern itself, which matches its own text. |
| The second, with `*` treated apart, and a check in `watch` for the rest (chosen) | No program that names a process of its rules is refused. |

So a node refuses a name that has no events, is in no rule, and is cited by no kept verdict. The last matters because verdicts outlive both rules and names. A follower may give any name but a pattern, since the rule may come later too.
`watch` also asks for each process's events. With none it warns if it follows, and fails if it would otherwise end with nothing printed.

A name that the rules cover costs no call. Any other costs one to its home shard, and only an unknown one a search of the others. `TestANameThatMeansNothingIsRefused` and `TestAProcessThatHasSavedNothingIsNoGoodNews` show it.

`check` is left alone: its filters choose what is shown, and its summary and exit status always cover the whole trace.

An independent test found that a name which a rule's pattern matches still gets an empty 200 before its process starts, so polling for an expected process works as before. The page reads neither route.
