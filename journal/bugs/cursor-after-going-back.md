# A lost cursor was accepted after a return to the earlier release

An independent test of the operator's tools upgraded, saved a cursor, went back to the copies, ran the old release past that ordinal, and upgraded again. The cursor got 200, and skipped 112 violations.

A verdict of an earlier release has no era, and such a verdict passed any cursor. But no cursor of it can have an era, so one that has is now refused with 409.
A cursor with more shards than the cluster, as after a restore from before a split, got 400, and now gets that 409 too.

`TestAVerdictFromBeforeAllErasDeniesACursorThatHasOne` and `TestACursorFromASplitThatARestoreHasUndoneIsRefusedAsLost` show them.
