# An old message hid later violations once its events had expired

An independent test of the fixes to chains found this relative of [an earlier bug](old-message-hides-violations.md). A fast clock had once dragged a relay's HLC, and a process had got one message through it.
Once that receipt or the relay's event had expired, 30 of 30 true overlaps were `uncertain` with reason `relay`.

A short search asked whether arrivals rule out an event that was not copied, but not one that had expired. It now asks that wherever it would give up: of the receipt, and of the oldest event that is kept.
`TestAnOldMessageWhoseEventsHaveExpiredHidesNoViolation` shows both.
The first fix also passed over a relay that was only late, and trusted arrivals after the cluster's time had gone back. The oracle showed a `possible` that a chain refutes (`nodes` 70430). Both are mended.
