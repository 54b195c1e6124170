# Different strings were saved as one

An independent test of the clients posted file names that are not UTF-8, which Python's `json.dumps` writes as lone surrogates. `encoding/json` turned each
into U+FFFD, so two different names were equal, and gave a `proven` violation.

A string with half of a surrogate pair is now refused with its line and column, as bytes that are not UTF-8 already were. That covers names, keys, values and
stamps, over HTTP and in files. The decoder of UTF-16 files made the same replacement, and now leaves a byte that is refused.
`TestTextIsReadExactlyOrRefusedWithItsLine` and `TestUTF16IsReadExactlyOrRefusedWithItsLine` show it. A sender of such text now gets 400, and must encode it in some other way.
