# `send` kept its requests small over a long round trip

An independent test of the Python client found the like, and suspected `send`. It shrank its requests after a failure, and enlarged them only after one that took
under 2 s. Where every request takes longer, whatever its size, they stayed small, and the upload was slow.

It now counts only what a request took beyond the quickest since the last failure, as the Python client does. `TestUploadEnlargesItsRequestsHoweverLongTheRoundTrip`
shows it. On a very narrow link that can cost one request that times out.
