# Fixed: a change of over 256 rules lost some of them for a joiner

Forcing a documented limit found it. Only 256 replaced groups with patterns were kept. A change of epsilon under 300 such rules dropped 44 before it even applied, so a process that joined meanwhile was not judged by them. A process that came after 256 separate changes got no verdict either.

**Fix.** The last four changes keep all their groups. A member that reports time from before the kept versions of a rule gets a `gap` for it.

**Cost.** Up to 4,000 groups are kept. While the table is full, so late a member also gets that gap for a rule that did not yet exist. A rule of which no version is kept gives none.

`TestAChangeOfHundredsOfRulesKeepsThemAllForAJoiner` and `TestTimeWhoseRulesWereDroppedIsAGap` show it.
