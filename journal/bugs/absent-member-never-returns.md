# A member that was away while the others were replaced never rejoined

An independent test of the operator's tools stopped one of three nodes, and replaced the other two. The stopped one came back and waited for ever for the two that it knew,
though their successors were dialling it. Gossip only asked for news, and only from the node's own roster and `--peers`.

A node now sends its roster to a peer whose answer shows that it is behind. `TestAMemberThatWasAwayWhileTheOthersWereReplacedRejoins` shows it. It costs nothing.
