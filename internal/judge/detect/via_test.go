package detect_test

import (
	"testing"
	"time"
)

func TestAPairThatLacksASecondRelayHoldsUpNoOther(t *testing.T) {
	r := started(t, clash)
	origin := r.draft("d", 20)
	r.send("a", 10, ch(7))
	r.send("a", 19, ch(1))
	relay := r.draft("c", 21, heard(origin))
	r.send("b", 22, ch(7), heard(relay))
	r.send("b", 40, ch(2))
	second := handover(r, 100, false)
	r.pass(6 * time.Second)
	r.save(relay)
	r.save(second[0])
	r.expectViolations("clash/via/c possible 122 a/4 b/4")
	r.save(origin)
	r.expectViolations("clash/via/c possible 122 a/4 b/4", "clash/via/d possible 22 a/2 b/2")
}
