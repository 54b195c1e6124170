package node

// A node's folder:
//
//	roster, roster.spare  the node's address and the roster, twice
//	release               for the bridge: the peer protocol that all members have spoken
//	alone                 it has run alone beside its cluster, and starts only after trust-disk
//	trust                 an order of trust-disk that no start has used yet
//	restoring             a restore has not finished, so the node will not start
//	superseded            the cluster has gone on from older backups, so the node will not start
//	refused-N             a roster that the node has refused, and the lineages of its copies of shard N
//	ballast-1, ballast-2  room that is set aside while the volume is filling, and holds no data
//	shard-N/
//	  log/                the entries, term, vote and members: see package wal
//	  birth               when this folder was made, which tells it from a copy
//	  marks               how far the other replicas' disks have got
//	  checkpoint          the judge's state, and a list of the files below
//	  machine/            the history's index, verdicts, totals and rules: see package shard
//
// A checkpoint has its version, index and term, the oldest entry that it needs,
// the files and their sizes, the state, the files' checksums, their parities
// (the XOR of a file's 4 KiB blocks), the lineage, and a checksum.
//
// A backup has the checkpoint, machine folder and segments of one replica of
// each shard. Its backup.json has the roster, the release's peer protocol, each
// shard's last entry, and every file's size and checksum.
