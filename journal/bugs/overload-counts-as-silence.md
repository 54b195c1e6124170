# Refusals for overload counted as silence

An independent test of the operator's tools suspected it. A shard whose judge is over 1.5 s behind refuses frames, but its leader's ticks went on counting that time against every sender. A backlog longer than `max_silence` could seal them.

Those ticks now count as a stall, as they do during a replay. `TestLogTimeStandsStillWhileTheJudgeIsTooFarBehind` shows it. Silent processes are sealed, and history ages, that much later.

The other refusals were read and left: a full queue admits the processes that are waited for, and a full shard that is asked to seal goes by its own count, which [leaves its refusals out](full-budget-seals-refused.md).
