# A paused leader had the last word

An independent test of the clients found it. A leader that woke from a pause sent `firing` after its successor's `resolved`, and nothing followed.

It trusted a cached flag that it led, and sent before the write that would have shown otherwise.

A leader now writes a small key before and after each message, and a new leader's first write makes the old one's fail. No check can cover a pause between that write and the message's arrival. So a term that ends with a message unconfirmed leaves it in a note, and whoever leads resolves what is not open and repeats what is.

`TestALeaderThatHasBeenDeposedSendsNothing` and `TestAMessageThatIsOvertakenByTheNextLeadersIsPutRight` show it. Each message costs two more small entries in the log. If the old leader dies between its late message and its note, that message stands.
