# `send` and `watch` missed a replacement of their node

A review of the clients suspected one case, and an independent test of them showed the other.

- A `send` on a pipe heard of members only in the answers to its events. If it was idle while its nodes were replaced, its next line failed. It now posts an empty body every second,
  which needs only a sender's token. `TestAnUploadThatIsIdleWhileItsNodeIsReplacedGoesOn` shows it.
- A list of members without any known address was taken for a proxy's. After a `replace` that fell between two polls, every list was such. The client now remembers that
  one of its addresses once was a member's. `TestItHearsOfANewcomerFromANodeThatHasJustLeft` shows it.

The cost is one small request a second from each `send` that reads a pipe. A node that stops within a second of its successor's joining can still leave a client with nobody to ask.
