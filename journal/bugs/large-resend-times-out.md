# A very large resend got 503 although all of it was saved

Found while tracing [a test that never ended](starved-tests.md#a-test-that-never-ended). One request for 340,000 processes got 503 four times from a healthy node.

**Cause.** A request has 5 s to be saved, and comparing a resend with history counts towards that. If both had ended, chance picked the answer.

**Fix.** Answers that are in hand count, also past the deadline. `TestAResendThatIsFoundSavedAfterItsDeadlineIsAcknowledged` shows it.

**Cost.** None. Such a request still takes several tries, each of which saves more of it. A node that passes it to another waits only the stated 5 s, so there the sender must leave out what the refusal lists as saved.
