package shard

import (
	"sync"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// coreArchive gives the engine its old pages, which are the chunks of history. Its caller holds the machine's lock.
type coreArchive struct{ j *coreJudge }

func (a coreArchive) locate(stream event.Stream, seq uint64) (history.Lookup, error) {
	pos, saved := a.j.senders.Position(stream, seq)
	if !saved {
		return history.Lookup{}, history.ErrExpired
	}
	info, _ := a.j.senders.Process(stream.Process)
	return a.j.m.history.Locate(info.ID, pos), nil
}

func (a coreArchive) Memo(stream event.Stream, seq uint64) ([]byte, error) {
	chunk, err := a.locate(stream, seq)
	if err != nil {
		return nil, err
	}
	return chunk.Memo()
}

func (a coreArchive) Page(stream event.Stream, seq uint64, read func(memo []byte, frames []event.Frame) error) error {
	lookup, err := a.locate(stream, seq)
	if err != nil {
		return err
	}
	chunk := spareChunks.Get().(*history.Chunk)
	defer spareChunks.Put(chunk)
	if err := lookup.ReadInto(chunk); err != nil {
		return err
	}
	return read(chunk.Memo, chunk.Frames)
}

var spareChunks = sync.Pool{New: func() any { return new(history.Chunk) }}
