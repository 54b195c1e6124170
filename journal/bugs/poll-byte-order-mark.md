# `poll` could not read JSON with a byte order mark

A tester found it at 29ccf4dc. The state stayed unknown, with a message about the character `ï`, since `encoding/json` does not skip the mark.
The answer now goes through `unicode.BOMOverride`, as topologies do. It costs nothing.

`TestValuesThatDifferNeverBecomeEqualAndEqualAnswersAgree` shows it.
