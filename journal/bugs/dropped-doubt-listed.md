# The status kept the doubt of a rule that was gone

**Found by** an independent test, which once saw a dropped pair with a closed process under "Uncertain now".

**Cause.** A pair of two silent processes never reaches its end. The status left it out once another predicate had passed that time, and there may be none.
It also kept any pair whose rule had been changed before it was dropped.

**Fix.** The status reckons the time from a process's last label and its silence, and goes by the end of the pair's last version. No verdict depends on that.
`TestTheDoubtOfADroppedRuleIsNotListed` shows it.
