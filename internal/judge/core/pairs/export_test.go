package pairs

// SetGeneration lets short stories outgrow a group's index. It returns a function that undoes that.
func SetGeneration(spells int) (undo func()) {
	old := generation
	generation = spells
	return func() { generation = old }
}

// SetMostLive lets a small crowd fill a group's room. It returns a function that undoes that.
func SetMostLive(pairs int) (undo func()) {
	old := mostLive
	mostLive = pairs
	return func() { mostLive = old }
}

// SetManyKeys has short lists kept as long ones are. It returns a function that undoes that.
func SetManyKeys(keys int) (undo func()) {
	old := manyKeys
	manyKeys = keys
	return func() { manyKeys = old }
}
