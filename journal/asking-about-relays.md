# Asking about relays

Copies of relays nearly doubled the events that each shard saved. A shard now copies only its predicates' members, and asks the relays' homes to go on with a walk.
