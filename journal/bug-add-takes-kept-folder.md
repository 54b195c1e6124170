# `cluster replace` hung on a node that kept its old folder

An independent test of [the fix for restored nodes](bug-restored-apart.md) found it. No release had this.

**How it showed.** A node was replaced while it was down, and returned after its entries had expired, so it kept its folder and ran nothing. An order to add it again was accepted, and its move never ended.

**Cause.** The order checked only that the new node answers.

**Fix.** It is refused while that node stands aside, with the remedy. `TestANodeThatKeepsAReplacedFolderIsNotAdded` shows it.

An order that comes just as the node starts, before it stands aside, is still accepted. Its move ends once the folder is emptied, as the manual asks.

**Cost.** One more call for each node that is added.
