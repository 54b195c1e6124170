# A name became a formula in CSV

A tester found it at 29ccf4dc: a process named `=1+1` went bare into the CSV of `export`, `processes` and `state`. Quotes do not stop a spreadsheet from running it.

Such a name now gets a `'` before it. So does one that begins with `'`, or two names could become one. The cost is that a program which reads the CSV must take that mark off.

`TestANameIsNoFormulaInCSV` shows it.
