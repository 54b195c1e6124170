# A pause of a minute could end the Python client

An independent test of the clients stopped a program between a request's headers and its body. The node gave up after a minute and answered 400 `bad_input`,
which the client rightly takes as final.

A body that does not arrive whole now gets 408 `incomplete`, which asks for a resend. Clients of the previous release resend on any code that they do not know.
`TestABodyThatIsCutShortMayBeSentAgain` shows it.
