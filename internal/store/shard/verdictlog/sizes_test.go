package verdictlog

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestSizesAddUpToWhatIsStored(t *testing.T) {
	var l Log
	s := open(t, &l, vfs.NewMem(1), nil, nil)
	appendAll(&l, generate(50_000), 100)
	l.AppendGroup(&verdict.GroupClear{Rule: "quiet/via/x"})
	l.Mark()
	sizes, sum := map[string]int64{}, int64(0)
	l.TakeSizes(sizes)
	for _, bytes := range sizes {
		sum += bytes
	}
	if stored := int64(s.End()); sum < stored*9/10 || sum > stored*11/10 || sizes["quiet"] == 0 {
		t.Errorf("%d bytes are stored, and the sizes are %v", stored, sizes)
	}
	clear(sizes)
	if l.TakeSizes(sizes); len(sizes) > 0 {
		t.Errorf("taken twice: %v", sizes)
	}
}
