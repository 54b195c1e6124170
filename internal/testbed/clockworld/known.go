package clockworld

// Known returns stories that an earlier judge got wrong, each named for its file under journal/, less the prefix "bug-".
func Known() (all []*Story) {
	story := func(name string, seconds int64, measured bool, tell func(s *Story, a, b *process)) {
		s := &Story{Name: name, length: seconds * second, hop: ms}
		for i := range s.p {
			s.p[i] = process{measured: measured, up: 50 * us, down: 50 * us, jitter: 5 * us, every: 250 * ms}
		}
		tell(s, &s.p[0], &s.p[1])
		all = append(all, s)
	}
	story("recovered-path-undoes-steps", 1200, true, func(_ *Story, _, b *process) {
		b.keepChanging(0)
		b.every, b.moves = second, []move{{0, 1260 * second, -63 * ms}}
		b.step(0, 60*second, 20, 3*ms)
	})
	story("jitter-wears-down-steps", 1200, true, func(_ *Story, _, b *process) {
		b.keepChanging(280 * us)
		b.step(0, 60*second, 4, 3*ms)
	})
	story("undone-steps-leave-doubt", 500, true, func(s *Story, _, b *process) {
		b.err, b.up, b.down, b.jitter, s.mended = 3*ms, 10*ms, 10*ms, 280*us, 190*second
		b.step(0, 25*second, 4, -3*ms)
		b.step(170*second, 5*second, 4, 3*ms)
	})
	story("slow-answer-restores-proofs", 60, false, func(s *Story, a, _ *process) {
		a.err, a.up = 15*ms, 400*ms
		s.talk, s.gossip, s.hop = [][2]int{{0, 1}}, 2*second, 6*ms
	})
	story("slow-drift-loses-skew", 200, true, func(_ *Story, a, b *process) {
		a.slowings, b.slowings = []slowing{{span{10 * second, never}, 20 * ms, 20 * ms}}, []slowing{{span{10 * second, never}, 10 * ms, 30 * ms}}
		b.err, b.moves = -7*ms, []move{{20 * second, 100 * second, -5 * ms}}
	})
	story("long-chain-spares-offset", 60, false, func(s *Story, a, b *process) {
		a.claims, b.claims, b.lies, b.err = true, true, true, -3*ms
		s.talk, s.gossip, s.hop = [][2]int{{0, 2}, {2, 1}}, 2*second, 100*us
	})
	story("leaver-ends-doubt", 60, false, func(s *Story, a, _ *process) {
		a.err, s.talk, s.gossip = -300*ms, [][2]int{{2, 0}}, never
	})
	story("good-clock-blamed", 60, false, func(s *Story, _, _ *process) {
		s.p[2].err, s.talk, s.gossip = 300*ms, [][2]int{{2, 0}, {0, 1}, {1, 0}}, 250*ms
	})
	story("far-future-offset", 60, false, func(s *Story, a, b *process) {
		const years = 365 * 24 * 3600 * second
		a.claims, a.lies, b.claims, s.mended = true, true, true, 11*second
		a.moves = []move{{10 * second, 0, 85 * years}, {s.mended, 0, -85 * years}}
	})
	return all
}

// keepChanging gives it a distant path whose way back slows and recovers, and which slows for good after 130 s.
func (p *process) keepChanging(jitter int64) {
	p.up, p.down, p.jitter = 10*ms, 10*ms, jitter
	p.slowings = []slowing{{span{130 * second, never}, 8 * ms, 8 * ms}}
	for t := int64(23 * second); t < 1200*second; t += 46 * second {
		p.slowings = append(p.slowings, slowing{span{t, t + 23*second}, 0, 8 * ms})
	}
}
