# Steps, ends and counts on the page

`explain` counted the time that an excerpt leaves out into a clock's leap, and said that a violation had ended where a state only became unknown. The page dropped its counts after one slow turn, and could open an earlier incident for a new doubt.

## An independent test

In Chromium, against real nodes:

| Steps | Result |
|---|---|
| A sender with no bounds leaps by 3 s, once | Five of its 19 doubts, the first and last among them, each said "at least 2.998 s ahead". Before, they gave steps of up to 45.6 s. |
| A member of a violated `all` rule falls silent, and is retired | "It was last known to hold at" its last heartbeat |
| The demo on two cores, beside four busy loops, for a minute | The count of proven violations only rose, from 44 to 212 |
| A new "uncertain now" row is clicked within 5 ms, ten times | Each opened its own incident |
