# `1,500` was silently read as 1

A tester found it at 29ccf4dc, on an inline edge, in a CSV row that ended with an empty cell, and in a rule test's state. `check` passed a true violation.

**Cause.** Within braces, YAML takes `500` for a key with no value, and keys that no rule reads were skipped. In CSV, a row's width was compared after its empty cells were trimmed.

**Fix.** The YAML reader refuses such a key in every file. A row that is wider than its header is refused if a column that is read runs on into a number.
To refuse every wide row would have broken files with a harmless comma at the end of each line. In a list, `[1,500]` is still two numbers.

`TestANumberThatACommaSplitsIsRefused` shows it.
