# `cluster replace X X` drained X

An independent test of the operator's tools exchanged a machine that kept its address. The command added the node and then drained it, and exited 0.
It is now refused, with the advice to just start the new machine. `TestANodeCannotReplaceItself` shows it. It costs nothing.
