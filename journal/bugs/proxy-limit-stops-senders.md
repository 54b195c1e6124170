# A proxy's 413 stopped `poll` and `send`

Found by comparing them with the Python client, which makes its requests smaller. After an outage, a backlog past the proxy's limit made `poll` exit and lose its states.

Both now halve the request, and never grow past that again. Only a single event that is too large is an error. `TestPollAndSendFitTheirRequestsToAProxysLimit` shows it.
