# A new rule's alert resolved while it was violated

An independent test of the clients found it. With senders 0.6 s ahead of the node, a rule that was violated as it was applied fired once, and resolved after the hold.

Alerting took up new rules by the node's wall clock. A verdict that was read earlier was of a rule that it did not know, so its predicate was never marked as active.

Being active and being in the rules are now two separate facts, which may be learnt in either order. Alerting also watches the newest rules from the moment that it knows them.

`TestAViolationThatIsReadBeforeItsRuleKeepsFiring` shows it. The fix costs nothing.
