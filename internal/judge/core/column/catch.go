package column

// Catch turns the panic of a read that History failed into an error. It must be deferred.
func Catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case LoadError:
		*err = cause.Err
	default:
		panic(cause)
	}
}
