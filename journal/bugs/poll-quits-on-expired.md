# `poll` exited on 410

A tester found it at 29ccf4dc, after one shard's outage had outlasted the others' history. The poller knew only three refusals, and ended at any other.

It now goes on from `next_seq` after `expired`. After `too_old` it drops the reports that it had sent for that target, says so, and begins another incarnation, which costs a `gap`.

`TestWhatAPollerThatHasSavedNothingMakesOfARefusal` shows both.
