package shard

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A copy of another shard's process may begin, or skip ahead, at a key frame that comes with its home's memo.

// sinceMark is no memo's version. A label follows it, and then the memo.
const sinceMark = 0xf0

// MemoSince adds to a memo that its process was a member from an earlier label on, in time that the copy will never have.
func MemoSince(memo []byte, label int64) []byte {
	return slices.Concat(varint.AppendInts([]byte{sinceMark}, label), memo)
}

// joinOf returns what a copied frame gives a core.Offer. A memo that cannot be read is as good as none.
func joinOf(f *entry.Frame) (memo []byte, since int64) {
	memo = f.Memo
	if len(memo) == 0 {
		return nil, 0
	}
	if memo[0] == sinceMark {
		r := varint.NewReader(memo[1:])
		since = r.Int()
		memo = memo[len(memo)-r.Len():]
	}
	if _, err := column.ReadHead(memo); err != nil {
		return nil, 0
	}
	return memo, since
}
