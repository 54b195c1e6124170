// Package wire is the protocol between the SDK and a node.
//
// A connection starts with Magic from the client. Then each side sends
// messages: a four-byte little-endian length, a kind byte and a body. The client
// sends one Hello and then batches of frames; the node sends replies.
package wire

// Magic opens a connection. Its first byte starts no other protocol of a node,
// so one port can serve them all.
const Magic = "\xf7SDK"

// Version numbers the protocol. A node also serves clients from oldestVersion on, and refuses any other.
const (
	Version       = 8
	oldestVersion = 6
)
