package node_test

import (
	"bytes"
	"path"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestARestartResolvesNoTroubleThatTheNodeCannotYetSee(t *testing.T) {
	t.Parallel()
	for _, trouble := range []string{"no-quorum", "time-differs", "lost-events"} {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			members := plan(t, 3, 1, ring(4))
			m := members[0]
			newest := hearTroubles(t, time.Second, m)
			m.config.Alerts.Repeat = time.Second
			word := func(name string) any {
				status, _ := newest.Load(m.config.Address + " " + name)
				return status
			}
			stopAll(startAll(members)[1:])
			await.Until(t, "the alert", func() bool { return word("no-quorum") == "firing" })
			m.stop()
			file := path.Join(m.config.Dir, "own-alerts.json")
			kept, err := vfs.ReadFile(m.config.FS, file)
			if err == nil {
				err = vfs.WriteFile(m.config.FS, file, bytes.ReplaceAll(kept, []byte("no-quorum"), []byte(trouble)))
			}
			if err != nil {
				t.Fatal(err)
			}
			newest.Clear()
			m.start()
			await.Until(t, "news of it", func() bool { return word(trouble) != nil })
			if got := word(trouble); got != "firing" {
				t.Fatalf("it is %s", got)
			}
			if trouble != "lost-events" { // That takes ten minutes.
				startAll(members[1:])
				await.Until(t, "its end", func() bool { return word(trouble) == "resolved" })
			}
		})
	}
}
