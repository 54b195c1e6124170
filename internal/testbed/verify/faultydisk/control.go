package faultydisk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"time"
)

// Condition is the state that a disk is put in. The zero value is healthy.
type Condition struct {
	SyncDelay time.Duration
	Full      bool
	// PowerCut is final: the node's writes then hang until it is killed.
	PowerCut bool
}

// Effect says what the previous condition did, and what a power cut lost.
type Effect struct {
	Operations, LostBytes int64
	Failure               string
}

func (d *Disk) set(c Condition) Effect {
	d.syncDelay.Store(int64(c.SyncDelay))
	d.full.Store(c.Full)
	effect := Effect{Operations: d.affected.Swap(0)}
	if c.PowerCut {
		var err error
		if effect.LostBytes, err = d.cutPower(); err != nil {
			effect.Failure = err.Error()
		}
	}
	return effect
}

// Listen takes conditions on a loopback port, until the process ends.
func (d *Disk) Listen(port string) error {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", port))
	if err != nil {
		return err
	}
	server := http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var c Condition
		// A web page cannot send a PUT to another origin without leave.
		if r.Method != http.MethodPut || json.NewDecoder(r.Body).Decode(&c) != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(w).Encode(d.set(c)) // The caller notices a lost answer.
	})}
	go func() { _ = server.Serve(listener) }() // Set reports a server that has stopped.
	return nil
}

// Set puts the disk that listens on a port in a condition.
func Set(ctx context.Context, port string, c Condition) (effect Effect, err error) {
	body, err := json.Marshal(c)
	if err != nil {
		return effect, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+net.JoinHostPort("127.0.0.1", port), bytes.NewReader(body))
	if err != nil {
		return effect, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return effect, err
	}
	defer response.Body.Close()
	if err = json.NewDecoder(response.Body).Decode(&effect); err == nil && effect.Failure != "" {
		err = errors.New(effect.Failure)
	}
	return effect, err
}
