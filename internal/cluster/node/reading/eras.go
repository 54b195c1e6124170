package reading

import (
	"strconv"
	"strings"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// eraMark parts an ordinal from its era in a cursor. A URL needs no escape for it.
const eraMark = "~"

var errCursorLost = api.Errorf(api.CodeConflict,
	"that cursor is of a verdict that the cluster no longer has; if the cluster was restored from a backup, start again without a cursor")

// appendPlace writes one shard's part of a cursor.
func appendPlace(b []byte, ordinal int64, eras shard.Eras) []byte {
	if ordinal < 0 {
		b = append(b, '-')
	}
	b = appendBase36(b, uint64(max(ordinal, -ordinal)))
	if era := eras.Of(uint64(max(ordinal, 0))); era != 0 {
		b = appendBase36(append(b, eraMark...), uint64(era))
	}
	return b
}

const base36 = "0123456789abcdefghijklmnopqrstuvwxyz"

// appendBase36 is strconv.AppendUint, which would divide by a variable for each digit.
func appendBase36(b []byte, n uint64) []byte {
	var digits [13]byte
	first := len(digits)
	for more := true; more; more = n > 0 {
		first--
		digits[first], n = base36[n%36], n/36
	}
	return append(b, digits[first:]...)
}

// cutPlace reads what appendPlace wrote. The era is 0 if there is none.
func cutPlace(part string) (ordinal int64, era uint32, ok bool) {
	number, mark, marked := strings.Cut(part, eraMark)
	ordinal, err := strconv.ParseInt(number, 36, 64)
	if err != nil || !marked {
		return ordinal, 0, err == nil && ordinal >= atNewest
	}
	id, err := strconv.ParseUint(mark, 36, 32)
	return ordinal, uint32(id), err == nil && ordinal > 0
}

// eraIn returns the era that a valid cursor has for a shard, or 0.
func eraIn(cursor string, shard int) (era uint32) {
	if parts := strings.Split(strings.Replace(cursor, "_", ".", 1), "."); 1+shard < len(parts) {
		_, era, _ = cutPlace(parts[1+shard])
	}
	return era
}

// onlyEra is what a cursor says of a shard's eras.
func onlyEra(ordinal int64, era uint32) shard.Eras {
	if era == 0 {
		return nil
	}
	return shard.Eras{{After: uint64(ordinal - 1), ID: era}}
}

func (f *feed) era() uint32 { return f.eras.Of(uint64(f.after)) }
