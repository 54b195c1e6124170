# Fixed: `check` called a sum clear while a member was in doubt

Fresh seeds of `TestCountsAgreeWithOracle` found it. Two members' clocks were in dispute up to the end of a trace, and a true violation of the sum lay in a `clear` span.

**Cause.** After a trace's last event, a member's state is taken to go on, with its weight. That time was joined to the doubt before it, which then got the same weight. But a member in doubt may have had any.

**Fix.** Doubts of unlike weights are kept apart. It costs nothing, and concerns only traces.

`TestAMemberInDoubtUpToATracesEndCountsForAnyWeight` shows it.
