package node

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

var positionCall = shardCall[positionQuery, positions]{"position", slowWait}

type positionQuery struct {
	Processes []string
	Patience  time.Duration
}

type positions struct {
	Known   []api.Position
	Current bool
}

// Positions implements api.Backend.
func (n *Node) Positions(ctx context.Context, processes []string, patience time.Duration) (known []api.Position, current bool) {
	layout := n.view.Load().layout
	if layout == nil {
		return nil, false
	}
	byHome := make([][]string, layout.Shards)
	for _, process := range processes {
		home := layout.Home(process)
		byHome[home] = append(byHome[home], process)
	}
	ctx, cancel := n.briefly(ctx, patience+quickWait)
	defer cancel()
	current = true
	for _, found := range inParallel(len(byHome), func(home int) positions {
		if len(byHome[home]) == 0 {
			return positions{Current: true}
		}
		found, _ := positionCall.ask(ctx, n, home, positionQuery{byHome[home], patience}) // No answer is not current.
		return found
	}) {
		known, current = append(known, found.Known...), current && found.Current
	}
	return known, current
}

// position waits for the replica to catch up. Frames are acknowledged by other nodes, and by this one's ledger, before it has applied them.
func (h *held) position(ctx context.Context, q positionQuery) (found positions, _ error) {
	if q.Patience > 0 {
		ctx, cancel := context.WithTimeout(ctx, q.Patience)
		defer cancel()
		found.Current = h.Barrier(ctx) == nil
	}
	for _, process := range q.Processes {
		if at := h.positionOf(process); at.NextSeq > 0 {
			found.Known = append(found.Known, at)
		}
	}
	if !h.homes(q.Processes...) {
		return positions{}, errNotServing
	}
	return found, nil
}

// positionOf returns the zero Position for a process that the replica does not know.
func (h *held) positionOf(process string) api.Position {
	if info, kept := h.Machine.Process(process); kept || info.Sealed {
		return api.Position{Process: process, Incarnation: info.Incarnation, NextSeq: info.NextSeq, Sealed: info.Sealed}
	}
	return api.Position{}
}
