package host

import (
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/node/outbox"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func surveyOf(own Standing, others ...Standing) survey {
	s := survey{own: own, others: map[uint64]Standing{}, voters: 3}
	for i, other := range others {
		s.others[uint64(i+1)] = other
	}
	return s
}

func asLearner(s survey) survey {
	s.learner = true
	return s
}

func rehearsing(from uint64) Standing {
	return Standing{Standing: shard.Standing{Role: shard.Rehearsing, Own: 5, InCharge: 4, From: from}, CaughtUp: true, Checkpoint: from}
}

func TestWhoProposesAHandoverAndWhoSavesAlone(t *testing.T) {
	old := Standing{shard.Standing{Role: shard.Judging, Own: 4, InCharge: 4, From: 90}, true, true, 85}
	heir := Standing{shard.Standing{Role: shard.Judging, Own: 5, InCharge: 5, Since: 80, From: 90}, true, true, 85}
	outdated := Standing{Standing: shard.Standing{Role: shard.Outdated, Own: 4, InCharge: 4, From: 79}}
	unsure, passedOver, behind, failed := rehearsing(10), rehearsing(10), rehearsing(10), rehearsing(20)
	unsure.Unsure, passedOver.InCharge, passedOver.Since = true, 5, 80
	behind.CaughtUp, failed.Failure = false, "it refuses events"
	for name, c := range map[string]struct {
		survey
		proposes, alone bool
	}{
		"the only new one":                           {survey: surveyOf(rehearsing(10), old, old)},
		"two from one checkpoint":                    {survey: surveyOf(rehearsing(10), rehearsing(10), old), proposes: true},
		"the other is catching up":                   {survey: surveyOf(rehearsing(10), behind, old)},
		"the other has met a change":                 {survey: surveyOf(rehearsing(10), unsure, old)},
		"the other is to copy":                       {survey: surveyOf(rehearsing(20), rehearsing(10), old)},
		"and the old one has died":                   {survey: surveyOf(rehearsing(20), rehearsing(10))},
		"the other is newer":                         {survey: surveyOf(rehearsing(10), rehearsing(20))},
		"a third is newer":                           {survey: surveyOf(rehearsing(10), rehearsing(10), rehearsing(20))},
		"but cannot take over":                       {survey: surveyOf(rehearsing(10), rehearsing(10), failed), proposes: true},
		"a split that one may have applied":          {survey: surveyOf(unsure, unsure)},
		"a split that none has applied":              {survey: surveyOf(unsure, unsure, unsure), proposes: true},
		"a learner and one new voter":                {survey: asLearner(surveyOf(rehearsing(10), rehearsing(10), old))},
		"a learner that one has not told of a split": {survey: asLearner(surveyOf(unsure, unsure, unsure))},
		"the heir lives":                             {survey: surveyOf(passedOver, heir, outdated)},
		"the heir has died":                          {survey: surveyOf(passedOver, outdated), proposes: true},
		"the second is being replaced":               {survey: surveyOf(old, rehearsing(10)), alone: true},
		"one of two heirs has died":                  {survey: surveyOf(heir, outdated), alone: true},
		"both live":                                  {survey: surveyOf(heir, heir, outdated)},
		"all that run are new":                       {survey: surveyOf(heir, passedOver)},
	} {
		if proposes := c.handoverDue() && c.inherits(); proposes != c.proposes || c.sole() != c.alone {
			t.Errorf("%s: it proposes: %v, and saves alone: %v", name, proposes, c.sole())
		}
	}
}

func TestAnHeirIsGoneOnlyAfterALongSilence(t *testing.T) {
	heir := Standing{shard.Standing{Role: shard.Judging, Own: 5, InCharge: 5, Since: 80, From: 90}, true, true, 85}
	wiped := rehearsing(0)
	wiped.InCharge, wiped.Since = 5, 80
	answered, unanswered := surveyOf(wiped, heir), surveyOf(wiped)
	answered.silent, unanswered.silent = []uint64{2}, []uint64{1, 2}
	var w succession
	proposes := func(s survey) bool {
		s = w.noteSilence(s)
		return s.handoverDue() && s.inherits()
	}
	for range 3 {
		if proposes(answered) {
			t.Fatal("it takes the shard from an heir that answers")
		}
		for missed := 1; missed < goneAfter; missed++ {
			if proposes(unanswered) {
				t.Fatalf("it takes the shard from an heir that has missed %d surveys", missed)
			}
		}
	}
	if !proposes(unanswered) {
		t.Error("it never takes the shard from an heir that has died")
	}
}

// A split straight after a checkpoint is judged, and not rehearsed.
func TestAnHeirCopiesTheCheckpointThatTheNewestHasOnDisk(t *testing.T) {
	split := rehearsing(21)
	split.Checkpoint = 20
	if got := new(succession).want(surveyOf(rehearsing(10), rehearsing(15), split), true, 0); got != (wantedCopy{floor: 20, lender: 2, suffices: true}) {
		t.Errorf("it wants %+v", got)
	}
}

func TestARehearsalThatUsesUpItsVolumeCopiesThoughItRests(t *testing.T) {
	old := Standing{shard.Standing{Role: shard.Judging, Own: 4, InCharge: 4, From: 90}, true, true, 85}
	w := succession{restsUntil: longestRest}
	for _, step := range []struct {
		from  uint64
		free  int64
		floor uint64
	}{{10, 90, 0}, {10, 100, 0}, {10, 81, 0}, {10, 79, 11}, {85, 70, 0}, {85, 60, 0}, {85, 50, 86}} {
		s := surveyOf(rehearsing(step.from), old)
		s.free = step.free
		if got := w.want(s, false, 0); got != (wantedCopy{floor: step.floor, lender: 1}) {
			t.Errorf("at %+v it wants %+v", step, got)
		}
	}
}

func TestARefusalAndTheAnswersAfterItWaitUntilItIsRecorded(t *testing.T) {
	g := &Group{outbox: outbox.New(1), unanswered: []answers{{index: 3}, {index: 5, refuses: true}, {index: 6}}}
	for _, step := range []struct {
		recorded uint64
		left     int
	}{{0, 2}, {4, 2}, {5, 0}} {
		g.answerRecorded(step.recorded)
		if len(g.unanswered) != step.left {
			t.Errorf("with entry %d recorded, %d answers wait, and not %d", step.recorded, len(g.unanswered), step.left)
		}
	}
}
