// Command replay applies entries with the machine of the release in which it is built. See bridge_test.go.
package main

import (
	"cmp"
	"encoding/gob"
	"log"
	"os"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

type replay struct {
	Saved   replica.Checkpoint
	Files   map[string][]byte
	Entries map[uint64][]byte
	Last    uint64
	SaveAt  uint64
	Child   bool
	Leads   bool
	Results []outcome
}

type outcome struct{ Status, Incarnation, NextSeq, Pos uint64 }

func (r *replay) ReadAt(p []byte, index uint64, off int) error {
	copy(p, r.Entries[index][off:])
	return nil
}

func (r *replay) share(_ *rules.Set, placement []byte) shard.Share {
	switch {
	case !r.Child:
		return shard.Share{}
	case len(placement) == 0:
		return shard.Share{Shards: 1}
	}
	return shard.Share{Shard: 1, Shards: 2, Copied: func(string) bool { return false }}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// batch returns an entry that saves the verdicts after an ordinal, and the last of them.
func batch(m *shard.Machine, after uint64) ([]byte, uint64) {
	_, last := m.Verdicts().Bounds()
	var b entry.Builder
	b.Start(entry.ID{})
	if last > after {
		verdicts, err := m.Batch(after, last, 1<<20)
		must(err)
		b.Verdicts(verdicts)
	}
	return b.Bytes(), last
}

// lead returns an entry as the machine would have proposed it: a tick begins with its own record of what it admitted.
func lead(m *shard.Machine, data []byte) []byte {
	if _, records := entry.Peek(data).(*entry.Admitted); !records {
		return data
	}
	var (
		d entry.Decoder
		b entry.Builder
	)
	must(d.Open(data))
	b.Start(d.ID)
	b.Admitted(m.Admitted())
	for item := d.Next(); item != nil; item = d.Next() {
		if tick, is := item.(*entry.Tick); is {
			b.Tick(*tick)
		}
	}
	return b.Bytes()
}

func main() {
	var r replay
	must(gob.NewDecoder(os.Stdin).Decode(&r))
	disk := vfs.NewMem(1)
	for name, content := range r.Files {
		must(vfs.WriteFile(disk, "d/"+name, content))
	}
	result := replay{Entries: map[uint64][]byte{}, Files: map[string][]byte{}}
	m := shard.New(shard.Config{Share: r.share, Applied: func(o *shard.Outcome) {
		for _, of := range o.Results {
			result.Results = append(result.Results, outcome{uint64(of.Status), of.Incarnation, of.NextSeq, of.Pos})
		}
	}})
	must(m.Open(replica.Store{FS: disk, Dir: "d", Log: &r}, r.Saved))
	var batched uint64
	for index := r.Saved.Index + 1; index <= r.Last; index++ {
		if len(r.Entries[index]) == 0 {
			r.Entries[index], batched = batch(m, batched)
			result.Entries[index] = r.Entries[index]
		} else if r.Leads {
			r.Entries[index] = lead(m, r.Entries[index])
			result.Entries[index] = r.Entries[index]
		}
		must(m.Apply(index, r.Entries[index]))
		must(m.Flush())
		if index == cmp.Or(r.SaveAt, r.Last) {
			result.save(m, disk, index)
		}
	}
	must(gob.NewEncoder(os.Stdout).Encode(result))
}

func (r *replay) save(m *shard.Machine, disk vfs.FS, index uint64) {
	var err error
	r.Saved, err = m.Checkpoint()
	must(err)
	r.Saved.Index = index
	for _, f := range r.Saved.Files {
		content, err := vfs.ReadFile(disk, "d/"+f.Name)
		must(err)
		r.Files[f.Name] = content[:f.Size]
	}
}
