package shard

// A shard's machine folder has five kinds of append-only file, each named after
// the offset at which it starts. Every record ends with a CRC-32C that also
// covers its offset.
//
//	history-     For each chunk, the detector's memo and the entry, offset and
//	             size of each frame. The pages of a B-tree for each process.
//	             Frames that were copied forward. Pages of the pairs that wait
//	             for a relay.
//	verdicts-    Blocks of 64 KiB of verdicts, and the pages of a B-tree over
//	             their ordinals. Trees by time, over runs of 2,048 verdicts and
//	             over the violations that lasted more than 250 ms. The newest 32
//	             blocks also stay in memory, shared by all subscribers. A large
//	             group's quiet pairs are one block a second, which takes a range
//	             of ordinals. The sealed tables of predicates, in pages.
//	predicates-  The open table of what verdicts repeat: the rule, processes,
//	             epsilon, incarnations and field names.
//	totals-      Pages of each predicate's sums for a minute, their lists of
//	             names, and a tree over their times whose nodes have the sums of
//	             32 children.
//	rules-       The newest rules, the earlier versions that some shard has yet
//	             to take, and the conditions of up to 256 before those.
//
// The checkpoint lists these files with their sizes, and its first byte is the
// version of them all. It holds cursors and the right edge of each B-tree, and
// no events, so neither it nor memory grows with the length of the history.
// They follow the names that are not yet forgotten, and the predicates that run
// or have lately had a verdict.
