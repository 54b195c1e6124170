package event

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"math/bits"
	"sort"
)

// Leads says how far the messages to one process have shown each of their senders to be ahead of true time.
// It is text, so that clocks can share it and compare with ==. That has a hash of each sender's name and its lead, in order of the hashes.
type Leads string

const (
	// MostLeads is how many senders are told apart. Any more share the greatest of their leads, under the name 0.
	MostLeads = 1024

	leadSize = 4 + 8
	// leadBits is a lead's precision. A clock that drifts would otherwise change the list with each message.
	leadBits = 11
)

// Len counts the entries.
func (l Leads) Len() int { return len(l) / leadSize }

func (l Leads) at(i int) (sender uint32, lead int64) {
	entry := []byte(l[i*leadSize : (i+1)*leadSize])
	return binary.BigEndian.Uint32(entry), int64(binary.BigEndian.Uint64(entry[4:]))
}

// find returns the place for a sender's entry, and its lead if it has one.
func (l Leads) find(sender uint32) (i int, lead int64) {
	i = sort.Search(l.Len(), func(i int) bool { name, _ := l.at(i); return name >= sender })
	if i < l.Len() {
		if name, lead := l.at(i); name == sender {
			return i, lead
		}
	}
	return i, 0
}

// Of returns a sender's lead, or 0.
func (l Leads) Of(sender uint32) int64 {
	_, lead := l.find(sender)
	if lead == 0 && l.Len() > MostLeads {
		_, lead = l.find(0)
	}
	return lead
}

// With returns the list in which a sender has at least a lead, rounded down.
func (l Leads) With(sender uint32, lead int64) Leads {
	lead = min(max(lead, 0), MaxTime)
	if lead &^= 1<<max(bits.Len64(uint64(lead))-leadBits, 0) - 1; lead <= l.Of(sender) {
		return l
	}
	i, old := l.find(sender)
	if old == 0 && l.Len() >= MostLeads {
		sender = 0
		i, old = l.find(sender)
	}
	rest := l[i*leadSize:]
	if old != 0 {
		rest = rest[leadSize:]
	}
	return l[:i*leadSize] + Leads(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, sender), uint64(lead))) + rest
}

// All yields the entries.
func (l Leads) All() iter.Seq2[uint32, int64] {
	return func(yield func(uint32, int64) bool) {
		for i := range l.Len() {
			if !yield(l.at(i)) {
				return
			}
		}
	}
}

type leadJSON struct {
	Name uint32 `json:"name"`
	Lead int64  `json:"lead,string"`
}

// MarshalJSON writes a list of names and leads.
func (l Leads) MarshalJSON() ([]byte, error) {
	list := make([]leadJSON, 0, l.Len())
	for name, lead := range l.All() {
		list = append(list, leadJSON{name, lead})
	}
	return json.Marshal(list)
}

// UnmarshalJSON takes them in any order.
func (l *Leads) UnmarshalJSON(text []byte) error {
	var list []leadJSON
	err := json.Unmarshal(text, &list)
	// The entry that others share is the last to be made.
	sort.SliceStable(list, func(i, j int) bool { return list[i].Name != 0 && list[j].Name == 0 })
	*l = ""
	for _, entry := range list {
		*l = l.With(entry.Name, entry.Lead)
	}
	return err
}
