"""Read, search and write a document library whose servers cannot tell what is read.

with Client("reader.toml") as library:
    ruling = library.get(library.search("Lafler v. Cooper").documents[0].name)
"""

from .client import Client
from .errors import (
    BadInput,
    Error,
    Exists,
    LongDocument,
    NotAuthorised,
    NotFound,
    Refused,
    UnknownOutcome,
    VerificationFailed,
)
from .results import Details, Hit, Page, Receipt, TextPage

__all__ = [
    "BadInput",
    "Client",
    "Details",
    "Error",
    "Exists",
    "Hit",
    "LongDocument",
    "NotAuthorised",
    "NotFound",
    "Page",
    "Receipt",
    "Refused",
    "TextPage",
    "UnknownOutcome",
    "VerificationFailed",
]
