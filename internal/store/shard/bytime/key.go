package bytime

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// identity is a key whose names are sorted. Their order does not make another predicate, and may differ between two versions
// of a rule, or two judges. So keys are saved and shown as they were first spelt, and compared by their identities.
type identity string

func appendIdentity(b []byte, rule string, processes []string) []byte {
	switch {
	case slices.IsSorted(processes):
		return appendKey(b, rule, processes)
	case len(processes) == 2:
		return appendKey(b, rule, []string{processes[1], processes[0]})
	}
	return appendKey(b, rule, slices.Sorted(slices.Values(processes)))
}

func identityOf(key string) identity {
	rule, processes := parseKey(key)
	if slices.IsSorted(processes) {
		return identity(key)
	}
	return identity(appendIdentity(nil, rule, processes))
}

// appendKey names a predicate across the versions of its rule. RULE/via/C has the key of RULE.
// A member's doubt keeps its shard's name, since another shard may count the same time.
func appendKey(b []byte, rule string, processes []string) []byte {
	if !verdict.IsMember(rule, processes) {
		rule, _, _ = strings.Cut(rule, "/via/")
	}
	b = varint.AppendBytes(b, rule)
	for _, name := range processes {
		b = varint.AppendBytes(b, name)
	}
	return b
}

func parseKey(key string) (rule string, processes []string) {
	r := varint.NewReader([]byte(key))
	for rule = r.Text(); r.Len() > 0; {
		processes = append(processes, r.Text())
	}
	return rule, processes
}

// cutName takes the rule, or the next process, off the front of a key. It copies nothing.
func cutName(key string) (name, rest string) {
	size, start := binary.Uvarint([]byte(key[:min(len(key), binary.MaxVarintLen64)]))
	if start <= 0 || size > uint64(len(key)-start) {
		return key, ""
	}
	return key[start:][:size], key[start:][size:]
}
