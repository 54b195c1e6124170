# `send` keeps its requests small over a long round trip (open)

An independent test of the Python client found the like, and suspected `send`. `uploader.sendSome` shrinks its requests after a failure, and enlarges them only after
one that took under 2 s. Where every request takes longer, whatever its size, they stay small. Nothing is lost, but the upload is slow.

`TestUploadEnlargesItsRequestsHoweverLongTheRoundTrip` shows it. No fix was tried. One must tell a long round trip from a narrow link, as the Python client does.
