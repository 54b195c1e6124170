# `explain` had no rule for a dropped rule's last span

An independent test of the readers found it. The empty span that ends a dropped rule's predicate lies where the next version begins, so `explain` looked there,
and said that the rule was no longer kept. It now takes the rules of the moment before such a span. `TestTheLastSpanOfADroppedRuleIsExplainedByThatRule` shows it.
