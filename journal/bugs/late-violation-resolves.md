# The alert of a late violation resolved while that went on

A tester froze two members of etcd for 100 s, under `poll --timeout 10s`. The lost quorum alerted at 25 s, and resolved at 70 s.

**Cause.** Members that stay 5 s behind are passed over by a count, so the violation came under `RULE/via/NAME`, and the predicate itself stayed uncertain. A late violation held its episode only for `--alert-hold`, since no clear span need follow it.
Under `--alert-proven-only` the same befell a stretch whose proof came as `RULE/via/proof`.

**Fix.** The status now decides: the episode stays open while the predicate is violated or uncertain. To go by the doubts that were read was rejected, since a failover forgets them.
`TestALateViolationFiresUntilItsPredicateIsClear` shows it.

**Cost.** A late violation that is long over also fires until a doubt of the present ends. The status is asked for more often if `--alert-hold` is under 40 s.
