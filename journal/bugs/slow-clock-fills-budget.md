# One slow clock filled the budget, and everyone was refused

An independent test of the operator's tools set one HTTP sender's clock back by a day, or froze it. It went on sending five events a second. Nothing expired,
the disk budget filled, and every other process of the shard got 429 for good.

Its predicates waited for its labels to pass their partners', and an undecided predicate keeps the whole shard's history. The only remedy was to seal a process that is silent, and this one never was.

Retention now watches the pace of each process in the way of the oldest step. If one keeps sending but is not catching up in time, its next event is given a label near its partner's newest.
The track then treats it as a clock that went back, which every kind of predicate already calls `uncertain`, until its readings get that far. The label is never later than the process's own arrivals, so a good clock is
not dragged to a partner's fast one. The same happens without a disk limit, once `--retain` is overdue by `max_silence`.

Sealing the sender was considered first. Its next incarnation would bring the same readings, and the late predicate for the gap would pin the same events again.

`TestALiveProcessOnAWrongClockFillsNoBudget` tries four wrong clocks under four kinds of rule, beside a replica that restarts. `TestAProcessThatIsCatchingUpIsWaitedFor` holds the other side.

A sender on a good clock that replays its backlog slower than real time is treated alike, and that stretch is then `uncertain`. Until the budget presses, a slow clock's predicates still only wait.
