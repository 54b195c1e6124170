# A superseded Python process lost touch with a cluster whose node was replaced

An independent test of the clients found it. The pair was `clear` from then on, though the older holder of the name lived on in a violating state.

**Cause.** Only answers to events listed the members, and such a process sends none. **Fix.** The answer to `POST /v1/superseded` lists them too, and the client reads it.

`TestASupersededSenderIsToldTheMembers` and `test_it_follows_a_replacement_also_once_it_has_lost_its_name` show it.

## A long timeout after an idle outage

The same test found that asking for the members between heartbeats doubled the timeout in an outage, while only saved events shorten it. When one node later froze, `close()` failed though two were healthy.
That was never released. Asking now leaves the timeout alone, as `test_an_outage_while_it_is_idle_slows_no_later_failover` shows.
