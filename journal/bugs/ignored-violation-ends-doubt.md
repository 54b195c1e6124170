# A violation that paged nobody silenced the alert of a doubt

A tester polled two slow leaders under `--alert-proven-only`. Each second gave a `possible` instant, the rest was a `gap`, and nothing alerted in 40 s.

**Cause.** Any violation restarted the timer of `--alert-uncertain`, also one that was ignored. An unlikely one did the same, and those are routed to nobody.

**Fix.** Neither touches a doubt. `TestAViolationThatPagesNobodyDoesNotEndADoubt` shows it.

**Cost.** The time of such a violation counts as uncertain if doubt lies on both sides of it.

Two members that are both slower than `--every` still give no proof. Each answer is of one unknown instant, so two lasting leaders and two that take turns can give the same answers.

**Second opinion.** Agreed. `poll` assumes only that no change is undone within twice `--every`, and two such answers span more than that.
