"""The reader and the writer."""

import copy
import dataclasses
import json
import os
import sys
from collections.abc import Iterable, Mapping
from typing import Any, TypeVar

from . import _native
from .errors import BadInput, Error, NotFound
from .results import Details, Hit, Page, Receipt, TextPage

Path = str | os.PathLike[str]
Result = TypeVar("Result", Hit, Page, TextPage, Receipt)

SANDBOX = [sys.executable, "-I", "-S", os.path.join(os.path.dirname(__file__), "_sandbox.py")]


class Client:
    """One person's access to a library. Calls block, and threads may share a client."""

    def __init__(self, profile: Path, state: Path | None = None, *, direct: bool = False) -> None:
        """Sends nothing yet.

        `state` is a folder for the catalog and the newest snapshot seen, by default the command's.
        With `direct`, the servers are asked without a relay.
        """
        self._opened: _native.Client | None = _native.Client(profile, state, direct, SANDBOX)
        self._owns_connections = True

    def collection(self, title: str | None) -> "Client":
        """A client for this collection, or with None for everybody's. It shares this one's connections.

        Its searches cover everybody's collection too. Closing it leaves this one open.
        A member of any collection writes only through such a client, so that she never publishes by omission.
        """
        scoped = copy.copy(self)
        scoped._opened = self._client.collection(title)
        scoped._owns_connections = False
        return scoped

    def get(self, name: str, *, long: int | None = None) -> bytes:
        """Retrieves a document privately. `long` is 4, 16, 64, 256 or 1024 slots, and the servers see which."""
        (outcome,) = self.get_all([name], long=long)
        if isinstance(outcome, Error):
            raise outcome
        return outcome

    def get_all(self, names: Iterable[str], *, long: int | None = None) -> list[bytes | Error]:
        """Retrieves several at once. For each name it returns the bytes, or what `get` would raise."""
        if isinstance(names, str):
            raise TypeError("give a list of names, or call get")
        return self._client.get_all(list(names), long)

    def names(self, prefix: str = "") -> list[str]:
        """The names that start with `prefix`, in order."""
        return self._client.names(prefix)

    def search(
        self,
        words: str,
        *,
        court: str | None = None,
        year: int | str | None = None,
        limit: int = 50,
        after: str | None = None,
    ) -> Page:
        """Finds documents by name, title, citation or docket number. `year` may be a span, such as `2010-2014`."""
        return self._client.search(_request(words, court, year, limit, after), _page)

    def search_text(
        self,
        words: str,
        *,
        court: str | None = None,
        year: int | str | None = None,
        limit: int = 50,
        after: str | None = None,
    ) -> TextPage:
        """Searches the documents' text privately, for words, quoted phrases and citations."""
        request = _request(words, court, year, limit, after)
        return self._client.search_text(request, None, False, _text_page)

    def cited_by(
        self,
        name: str,
        *,
        everybodys: bool = False,
        court: str | None = None,
        year: int | str | None = None,
        limit: int = 50,
        after: str | None = None,
    ) -> TextPage:
        """Searches privately for the documents that cite this one, which is the collection's unless `everybodys`."""
        request = _request("", court, year, limit, after)
        return self._client.search_text(request, name, everybodys, _text_page)

    def put(self, name: str, document: bytes, details: Details | None = None, *, keep_details: bool = False) -> Receipt:
        """Stores or replaces a document. Details that are not given are guessed from it.

        Other bytes than the name had lose its details, unless `keep_details` says that it is the same case.
        """
        earlier = json.dumps("Keep" if keep_details else "KeepIfSame")
        return _result(Receipt, json.loads(self._client.put(name, document, _fields(details or Details()), earlier)))

    def describe(self, name: str, details: Details) -> Receipt:
        """Replaces all of a document's details."""
        return _of_existing(self._client.describe(name, _fields(details)))

    def delete(self, name: str) -> Receipt:
        """Deletes a document. An admin can restore it for a time."""
        return _of_existing(self._client.delete(name))

    def move(self, old: str, new: str, *, to: "Client | None" = None, replace: bool = False) -> Receipt:
        """Renames a document, or with a trailing `/` all under a prefix. Details and history go with them.

        They stay in their collection unless `to` is the client of another. It raises `Exists` if a new name is taken,
        unless told to `replace`. After any other error, repeat it.
        """
        return _of_existing(self._client.move_all(old, (to or self)._client, new, replace))

    def close(self) -> None:
        """Closes the connections. Until then, a client that has been used asks a relay for news twice a second."""
        if self._opened and self._owns_connections:
            self._client.close()
            self._opened = None

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def _client(self) -> _native.Client:
        if self._opened is None:
            raise BadInput("this client is closed")
        # Its threads are gone, so a call would never end.
        if os.getpid() != self._opened.process:
            raise BadInput("a client does not outlive a fork; make one in each process")
        return self._opened


def _request(words: str, court: str | None, year: int | str | None, limit: int, after: str | None) -> str:
    return json.dumps({"q": words, "court": court, "year": year and str(year), "limit": limit, "after": after})


def _fields(details: Details) -> str:
    return json.dumps({field.name: getattr(details, field.name) for field in dataclasses.fields(Details)})


def _result(kind: type[Result], given: Mapping[str, Any]) -> Result:
    known = {field.name: given[field.name] for field in dataclasses.fields(kind) if field.name in given}
    if "documents" in known:
        known["documents"] = [_result(Hit, hit) for hit in known["documents"]]
    return kind(**known)


def _page(found: str) -> Page:
    return _result(Page, json.loads(found))


def _text_page(found: str) -> TextPage:
    return _result(TextPage, json.loads(found))


def _of_existing(reply: str) -> Receipt:
    receipt = _result(Receipt, json.loads(reply))
    if not receipt.existed:
        raise NotFound("no such document")
    return receipt
