# A contest went back only to the newest incarnation

A tester found it, and the fifth release does not have it. Run 1 of `a` lives on unheard, and clashes with `b`. Run 2 has the name meanwhile, and closes. Run 3 begins, and only then is run 1 heard.
The late `gap` began with run 3, so 4 s of a true violation stayed `clear` for good, in 3 runs of 3.

**Cause.** The old judge kept a list of the incarnations that had lost the name without ending. When the shard took contests over from the judge, it kept only the start of the newest run. No test had three.

**Fix.** Each run says whether the one before it had ended by itself. A contest goes back to the first that had not, within the last hour, as before.
`TestAContestGoesBackToTheFirstRunThatMayLiveOn` shows it, and the tester's script now leaves none of the 4 s.

| Not chosen | Why |
|---|---|
| Name the rival's incarnation in the contest's entry | That would be exact, but `/v1/superseded` does not give one, and the fifth release could not read the entry during an upgrade. |
| Go back to any such run that is kept | One crash would put all the time since in doubt, at any later contest. |

**The price** is the fifth release's. A name that crashed within the hour, and is then contested, has a `gap` from that crash. A run that lost its name over an hour ago has one only from the newest run's start, or from a later such loss.
