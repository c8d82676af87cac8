"""What calls take and return."""

from collections.abc import Sequence
from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class Details:
    """What a lawyer knows a document by, apart from its name."""

    title: str | None = None
    citations: Sequence[str] = ()
    docket: str | None = None
    court: str | None = None
    date: str | None = None
    """Such as `2012-03-21`, or `2012`."""
    custom: Sequence[str] = ()
    """The tenant's own fields, such as `Matter: 2024-0117`."""


@dataclass(frozen=True, kw_only=True)
class Hit(Details):
    """A document on a page of results."""

    name: str
    in_collection: bool = False
    """Whether it is in the client's collection, and not in everybody's."""
    bytes: int
    slots: int
    """With more than one it is a long document."""
    text: str | None = None
    """For a long document, the name of the short one that holds its text."""
    near: str | None = None
    """Why it is only a near miss: `beginning`, `spelling`, `details` or `words`."""
    unconfirmed: bool = False
    """Whether it lacks a number that was asked for, and so may be another case of the same name."""
    inferred: bool = False
    """Whether only other documents say that it is the cited case."""
    guessed: Sequence[str] = ()
    """Which details were guessed from the document."""
    outdated: bool = False
    """In a large library: its details have changed since it was indexed, so none are given."""
    fingerprint: str | None = None
    """In a large library: how the SHA-256 of the version that was indexed begins."""


@dataclass(frozen=True, kw_only=True)
class Page:
    """One page of results, best first."""

    documents: Sequence[Hit]
    snapshot: int
    total: int
    """How many there are on all pages."""
    found: int
    """How many of those match. The rest are near misses, and come last."""
    next: str | None = None
    """Give this as `after` for the next page."""
    not_understood: Sequence[str] = ()
    """Citations of an unknown form, whose other spellings are not found."""
    cut_short: bool = False
    """Whether a word is so common that more documents may match than are counted."""
    indexed: int | None = None
    """If an index was searched, the snapshot up to which it has every write. A small library's names need none."""
    unsearched: int = 0
    """How many documents were written too lately for that index."""


@dataclass(frozen=True, kw_only=True)
class TextPage(Page):
    """One page of the results of a search of the text."""

    without_text: int
    """How many documents are not searched in full, such as scans."""
    left_out: Sequence[str]
    """Words that the search had no room for."""


@dataclass(frozen=True, kw_only=True)
class Receipt:
    """A write that every later retrieval sees."""

    snapshot: int
    existed: bool
    """Whether the name had a document before."""
    cautions: Sequence[str] = ()
    """Why the file may not serve readers, in words for a person."""
