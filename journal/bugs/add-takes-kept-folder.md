# `cluster replace` hung on a node that kept its old folder

An independent test of [the fix for restored nodes](restored-apart.md) found it. No release had this.

**How it showed.** A node was replaced while it was down, and returned after its entries had expired, so it kept its folder and ran nothing. An order to add it again was accepted, and its move never ended.

**Cause.** The order checked only that the new node answers.

**Fix.** It is refused while that node stands aside, with the remedy. `TestANodeThatKeepsAReplacedFolderIsNotAdded` shows it.

That first fix left a race: an order that came just as the node started, before it stood aside, was accepted and hung. "Not aside" was taken for "fit", where it could also mean "undecided".
The order now waits until the node has either taken the current roster or stood aside, and gets 503 if it does neither. The test holds the node in its start while the order comes.

**Cost.** One more call for each node that is added.
