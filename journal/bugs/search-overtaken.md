# An `all` rule's `gap` went unpublished after two changes of its group

An independent random test found 0.42 s with no verdict. The rule had gone from a pattern to listed names and back, while its first search waited for a member that was cut off.

A new search over a pattern waits for the old one, but found it only if nothing was queued between them. So it ran at once, and published later time for the same members. The old search's span was then left out to keep the order.

It now queues behind whatever follows the old search. `TestASearchThatIsBehindLosesNoTimeToALaterOne` shows it. The new version may thus wait for a member that only the version between them lists, up to `max_silence`.

A second report of that test, of 14 ms, is no fault: a member that was 8 s late had begun before any other, and such time gets only its violations.
