package wal

// The log's files. Sizes are in bytes, fixed-size integers are little-endian,
// and checksums are CRC-32C. A file of an unknown version stops the node, and is
// never taken for damage.
//
// A segment, as in 0000000000000001.log, is named by its first entry:
//
//	header         "SKL1", first index (8), the term before it (8), checksum (4)
//	record header  data size (4), bytes of the file that were synced before this
//	               write (4), term (8), kind (1), checksum (4)
//	record data    blocks of 1,024, each followed by its checksum
//
// Small writes go to blocks that were zeroed ahead of them, so that their syncs
// change no metadata.
//
// A full segment's .idx file spares a restart from scanning it, and is rebuilt
// if it is missing. It has "SKI1", varints for the first index, the changes of
// term and the records' sizes, and a checksum.
//
// The meta file has two slots of 4 KiB. Each has "SKM1", a serial, the oldest
// segment, the replica's state, an entry that was found bad or 0, and a checksum.
