// Package sdk reports a program's state to a skewmon cluster.
//
//	p, err := sdk.Connect([]string{"127.0.0.1:7411"}, "db-1")
//	defer p.Close()
//	p.Set(sdk.String("role", "leader"), sdk.Int("term", 7))
//	send(message, p.Stamp()) // at the sender
//	p.Receive(stamp)         // at the receiver
//	p.Flush(ctx)             // wait until all of that is saved
//
// The SDK keeps the hybrid logical clock, sends heartbeats, measures the
// process's clock, batches, resends and fails over. Set, Stamp and Receive never
// wait for the network.
//
// # When a state begins and ends
//
// The monitor judges what it is told: a state begins at an instant within the
// call to Set. For a proven violation to be true of the program itself, report a
// state only while it really holds. Call Set after taking a lock, and again
// before releasing it. Call Receive after a message arrives and before acting on
// it, and take a Stamp after the Set that the message tells of.
package sdk

import (
	"errors"

	"github.com/skewmon/skewmon/internal/model/clusterid"
)

var (
	// ErrOverloaded means that the buffer of unsaved events is full. The monitor is
	// told that the state was unknown from the previous event until there is room
	// again, and then gets the newest state.
	ErrOverloaded = errors.New("skewmon: the buffer of unsaved events is full")
	// ErrSealed means that the cluster has lost the incarnation or cannot take its start,
	// and some states or stamps were never saved. The process has carried on in a new
	// incarnation with its current state. After a seal for silence they are resent instead.
	ErrSealed = errors.New("skewmon: the incarnation was sealed before all its states were saved")
	// ErrSuperseded means that another process has taken this one's name.
	// Until this one is closed, nothing about the name is called clear.
	ErrSuperseded = errors.New("skewmon: another incarnation of the process has taken over")
	// ErrOtherCluster is among the reasons that Flush and Status give when a node is not
	// of the cluster that the client met first. Nothing is sent there, and the client
	// waits for its own. To use a cluster that was replaced on purpose, dial again.
	ErrOtherCluster = clusterid.ErrOther
	// ErrClosed means that the process or its client was closed.
	ErrClosed = errors.New("skewmon: closed")
)
