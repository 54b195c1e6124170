# send refused a long file with empty sequels

**Found by** a tester of the clients, at 70e4bbc4.

**How it showed.** A file whose lines had `"sequel":0` was refused once it needed two requests.

**Cause.** `send` appended its own `sequel`, so the key came twice.

**Fix.** Such a line is written anew.

**Test.** `TestALongTraceMayHaveEmptySequels`.

**Cost.** None.
