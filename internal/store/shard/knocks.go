package shard

func (m *Machine) knock(process string) {
	if m.detector != nil {
		m.detector.EndSilence(process)
	}
}
