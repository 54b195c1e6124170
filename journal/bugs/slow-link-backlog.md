# On a slow link, one request was resent for ever

An independent test of the clients gave the Python client and `send` a backlog of 1 MiB and a link of 400 kbit/s. Neither got a request through in two minutes:
each sent the most that it could, under a timeout of about 8 s.

Both now begin with 64 KiB, double that while answers are quick, and shrink it after a request with no answer. Python's timeout also stays above what its requests
have lately taken. To count the bytes written as progress was set aside, since the socket's buffer takes a whole request at once.
`TestUploadShrinksItsRequestsUntilTheyGetThrough` and `test_a_backlog_is_worked_off_over_a_slow_link` show it. A backlog takes a few more requests at first.
