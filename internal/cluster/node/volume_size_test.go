package node_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func (s *diskStory) takeAThirdOfEachVolume() {
	s.Helper()
	for _, m := range s.members {
		if f, err := m.disk().Create("/third"); err != nil || f.Allocate(smallVolumeBytes/3) != nil {
			s.Fatal("cannot take a third of the volume")
		}
	}
}

// An emptied node knows no more of its volume's past than one that is restored or upgraded.
func TestPassingFilesDeleteNothingAtAFirstStartWithHistory(t *testing.T) {
	s := newDiskStory(t, 10<<30)
	s.start()
	s.load(50)
	s.takeAThirdOfEachVolume()
	for _, m := range s.members[:2] {
		m.stop()
		m.lose("")
		startAll([]*member{m})
	}
	time.Sleep(1500 * time.Millisecond) // The sizes follow within two surveys.
	s.check("two refills")
}

// Nothing tells files that will stay from those that are about to go. So only the operator may give up history for them.
func TestPartUsedVolumesRefuseUntilTheyGetTheDiskFlagThatTheyAskFor(t *testing.T) {
	s := newDiskStory(t, 10<<30)
	s.takeAThirdOfEachVolume()
	s.start()
	m := s.members[0]
	m.awaitLog("lower --disk to ")
	advised, err := humanize.ParseBytes(regexp.MustCompile(`lower --disk to (\w+)`).FindStringSubmatch(m.log.String())[1])
	if err != nil || advised < smallVolumeBytes/2 {
		t.Fatalf("the advice is %d bytes: %v", advised, err)
	}
	s.load(45)
	request := s.ofA() + s.ofB(2)
	await.Until(t, "a refusal for the disk", func() bool {
		code := m.postOnce(request)
		if code == "" {
			request = s.ofA() + s.ofB(2)
		}
		return code == api.CodeDiskFull
	})
	if first := s.read("/v1/events?process=a&retained=true"); !strings.Contains(first, `"seq":1,`) {
		t.Fatalf("the history begins with %.80s", first)
	}
	for _, m := range s.members {
		m.stop()
		m.config.Disk = advised
	}
	startAll(s.members)[0].send(request)
	s.load(100)
}
