package quota

import "testing"

func TestAVolumeSparesOnlyWhatItsHistoryWillNotNeed(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct {
		total, log, beside, flag uint64
		spares                   bool
	}{
		"twice the budget fits":                   {30 * gib, 8 * gib, 0, 10 * gib, true},
		"the log is over half of the volume":      {12 * gib, 8 * gib, 0, 10 * gib, false},
		"it is small, but its successor is large": {12 * gib, 3 * gib, 0, 10 * gib, false},
		"other shards have most of the budget":    {16 * gib, 3 * gib, 6 * gib, 10 * gib, true},
		"only the volume bounds the history":      {30 * gib, 8 * gib, 0, 0, false},
		"it is too small to matter":               {4 * gib, 1 << 20, 0, 0, true},
	} {
		disk := Disk{Total: c.total, Free: c.total - c.log - c.beside, Histories: keeping(c.beside)}
		if disk.Spares(Flags{Disk: c.flag}, c.log) != c.spares {
			t.Errorf("%s: want %v", name, c.spares)
		}
	}
}
