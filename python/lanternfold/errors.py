"""What a call can raise. No message holds a name that was asked for, so all are safe to log."""


class Error(Exception):
    """The base of all the others."""


class BadInput(Error, ValueError):
    """The request cannot be right. Trying again will not help."""


class Exists(BadInput):
    """A document has the name that another was to be moved to."""


class NotFound(Error, LookupError):
    """The library has no such document. To the servers, asking for it looked like any other retrieval."""


class Refused(Error):
    """Too few servers answered, or time ran out. A refused write was not applied. It is safe to try again."""


class VerificationFailed(Error):
    """What came back did not match the library's signatures. Do not try again unless a person asks."""


class NotAuthorised(Error):
    """The profile has expired, was revoked, or does not allow this."""


class UnknownOutcome(Error):
    """The write may or may not have been applied."""


class LongDocument(Error):
    """The document lies in more slots than were fetched. Do not fetch more unless a person asks."""
