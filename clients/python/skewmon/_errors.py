"""The client's exceptions."""


class Error(Exception):
    """The base of this package's exceptions."""


class OverloadedError(Error):
    """The buffer is full. The monitor is told of a gap, then of the newest state."""


class NotSavedError(Error):
    """Time ran out before the events were saved."""


class SealedError(Error):
    """The cluster ended the incarnation before all that was reported was saved."""


class SupersededError(Error):
    """Another process has taken this name."""


class ClosedError(Error):
    """The process takes no more events."""
