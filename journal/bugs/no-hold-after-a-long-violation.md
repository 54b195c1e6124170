# A long violation resolved with no hold

An independent test of the connectors let a violation outlast `--alert-hold`, clear for a second, and return. Each return was a new episode and a new page, since the hold
ran from the newest violation verdict, which marks a start.

It now also runs from the first `clear` after a violation, and so does a predicate's stay in its storm. `TestALongViolationThatFlapsStaysInOneEpisode` shows it.
Such a violation resolves one hold later than it did. Five tests had pinned the early resolution, and now expect it after the hold.
