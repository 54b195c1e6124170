// Package replica is one member of a Raft group.
package replica

import (
	"context"
	"errors"
)

// Replica runs a member. It is safe for concurrent use.
type Replica struct{}

// Start opens the folder and joins the group in the background.
func Start(cfg Config) (*Replica, error) { _ = cfg.withDefaults(); return nil, errors.ErrUnsupported }

// Propose offers an entry, through the leader if that is another member. It
// does not wait, and keeps data. A nil error is no promise: the entry is saved
// when the Machine sees it. Propose again after a new term or a timeout.
func (r *Replica) Propose(data []byte) error { return ErrClosed }

// Receive takes a message from a member, and keeps it. An error means that it was malformed.
func (r *Replica) Receive(from uint64, msg []byte) error { return nil }

// PeerDown reports a broken connection, which speeds up an election.
func (r *Replica) PeerDown(id uint64) {}

// Barrier returns once the Machine has all that was committed before the call.
func (r *Replica) Barrier(ctx context.Context) error { return ErrClosed }

// Status describes the member.
func (r *Replica) Status() Status { return Status{} }

// Leader returns the leader, or 0, and the term, cheaply.
func (r *Replica) Leader() (id, term uint64) { return 0, 0 }

// TransferLeader has a leader hand over to another voter, if that one is ready.
func (r *Replica) TransferLeader(to uint64) {}

// SetMembers names the voters that the group should have. Whenever this member
// leads, it works towards them: it adds a learner, promotes it once it is
// ready, and only then removes a voter. Call it on every member.
func (r *Replica) SetMembers(voters []uint64) {}

// Damaged reports that a reader found the Machine's own files damaged.
func (r *Replica) Damaged(err error) {}

// Close stops the member and closes its Machine.
func (r *Replica) Close() error { return nil }
