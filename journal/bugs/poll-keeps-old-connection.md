# `poll` went on asking a server that had lost its address

A tester found it at 29ccf4dc. A server stopped listening but served its open connections, and a new leader took its port. Two leaders were `clear` for all 15 s.

The poller kept each connection for ever. Each poll now dials. A limit on a connection's age would have left a wrong answer for that long.

**Cost.** A handshake for each poll, which counts towards the time that an answer may take.

`TestAPolledServerThatHasStoppedListeningGivesNoAnswer` shows it.
