# Storms of waits flapped

An independent test of the clients found it. With a hold shorter than the time between polls, a storm of waits resolved and opened again while the same processes stayed silent.

Each poll cleared all waits before raising those listed, so each seemed to have left its storm.

A poll now raises first, and clears only what it does not list. It clears nothing if its list was cut short.

`TestAStormOfWaitsDoesNotFlap` shows it. The fix costs nothing.
