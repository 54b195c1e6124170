# Open: in an upgrade, two running nodes can wait for the dead old one

A tester showed it at 29ccf4dc. If the last old node dies after a change of rules or a split, before a new one has copied its checkpoint, the shard saves nothing until it returns.

[The handover](handover.md) has the reason, and the options that were weighed. [The date of a change](bug-change-date-moves.md) has one that is left to try.

`TestTwoUpgradedNodesSaveThoughTheOldOneDiedWithAChangeOfRules` is expected to fail.
