package main

// #include "skewmon.h"
import "C"

import (
	"context"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

// opened holds a process for each number. C gets numbers and not pointers, so that a use after close is only an error.
var (
	opened     sync.Map
	lastNumber atomic.Uint64
)

type process struct {
	*sdk.Process
	connection *connection
	names      [32]atomic.Pointer[string]
}

// find returns nil if the process is not open.
func find(number C.skewmon_process) *process {
	found, _ := opened.Load(number)
	p, _ := found.(*process)
	return p
}

//export skewmonOpen
func skewmonOpen(nodes, name *C.char, options *C.skewmon_options, number *C.skewmon_process) C.int {
	if number == nil {
		return invalid("there is no place for the process's number")
	}
	*number = 0
	if options == nil {
		options = new(C.skewmon_options)
	}
	if err := event.CheckName(C.GoString(name)); err != nil {
		return result(err, C.SKEWMON_INVALID)
	}
	if options.incarnation > event.MaxTime || options.buffer_bytes > math.MaxInt || options.heartbeat_ms > math.MaxUint32 {
		return invalid("an option is out of range")
	}
	to := destination{nodes: strings.ReplaceAll(C.GoString(nodes), " ", ""), heartbeat: time.Duration(options.heartbeat_ms) * time.Millisecond}
	for node := range strings.SplitSeq(to.nodes, ",") {
		if _, _, err := net.SplitHostPort(node); err != nil || strings.Contains(node, "/") {
			return invalid(`nodes must be as "HOST:PORT,HOST:PORT"`)
		}
	}
	var err error
	if to.credentials, err = secure.LoadClient(C.GoString(options.credentials)); err != nil {
		return result(err, C.SKEWMON_REFUSED)
	}
	c := connect(to)
	client, err := c.client()
	if err != nil {
		c.release()
		return result(err, C.SKEWMON_REFUSED)
	}
	own := []sdk.Option{sdk.WithIncarnation(uint64(options.incarnation))}
	if options.buffer_bytes > 0 {
		own = append(own, sdk.WithBuffer(int(options.buffer_bytes)))
	}
	p, err := client.Process(C.GoString(name), own...)
	if err != nil {
		c.release()
		return result(err, C.SKEWMON_INVALID)
	}
	*number = C.skewmon_process(lastNumber.Add(1))
	opened.Store(*number, &process{Process: p, connection: c})
	return C.SKEWMON_OK
}

//export skewmonFlush
func skewmonFlush(number C.skewmon_process, milliseconds C.uint32_t) C.int {
	p := find(number)
	if p == nil {
		return notOpen()
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(milliseconds)*time.Millisecond)
	defer cancel()
	return result(p.Flush(ctx), C.SKEWMON_UNSAVED)
}

//export skewmonStatus
func skewmonStatus(number C.skewmon_process, progress *C.skewmon_progress) C.int {
	p := find(number)
	if p == nil {
		return notOpen()
	}
	s := p.Status()
	if progress != nil {
		*progress = C.skewmon_progress{
			incarnation: C.uint64_t(s.Incarnation), state_seq: C.uint64_t(s.StateSeq), seq: C.uint64_t(s.Seq),
			saved_seq: C.uint64_t(s.Saved), buffered_bytes: C.uint64_t(s.Buffered),
		}
	}
	return result(s.Err, C.SKEWMON_UNSAVED)
}

//export skewmonClose
func skewmonClose(number C.skewmon_process) C.int {
	found, open := opened.LoadAndDelete(number)
	if !open {
		return notOpen()
	}
	p := found.(*process)
	defer p.connection.release()
	return result(p.Close(), C.SKEWMON_UNSAVED)
}
