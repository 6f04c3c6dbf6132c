"""Calls Kelpie's HTTP API through whichever node answers."""

import http.client
import json
import ssl
import time
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

T = TypeVar("T")

# In seconds. Cinder's callers give up after a minute.
OPERATION_TIMEOUT = 50
# A frozen node must leave time to ask others.
CALL_TIMEOUT = 15
RETRY_PAUSE = 0.3


class Error(Exception):
    """Nothing may be concluded from it: the operation may or may not have been carried out."""


class Refused(Error):
    """The cluster's definite no. `reason` is its name for it, such as `no_such_disk`."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(message)
        self.reason = reason


class Retry(Error):
    """The attempt's outcome is unknown, or it was overtaken. It must begin again with a new ticket."""


class Api:
    def __init__(self, addresses: Sequence[str], ca_file: str, timeout: float = OPERATION_TIMEOUT) -> None:
        if not addresses:
            raise Error("no node's API address is given")
        self._addresses = addresses
        self._preferred = 0
        self._context = ssl.create_default_context(cafile=ca_file)
        self._timeout = timeout

    def persist(self, attempt: Callable[[], T]) -> T:
        """Repeats `attempt` for as long as it raises `Retry`, and there is time."""
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                return attempt()
            except Retry as cause:
                if time.monotonic() > deadline:
                    raise Error(f"the outcome is unknown, and it is safe to try again: {cause}") from cause
                time.sleep(RETRY_PAUSE)

    def call(self, token: str, method: str, target: str, body: Any = None) -> Any:
        """One attempt, at one node. The next goes elsewhere if that node is in trouble."""
        index = self._preferred
        address = self._addresses[index]
        connection = http.client.HTTPSConnection(address, timeout=CALL_TIMEOUT, context=self._context)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        try:
            connection.request(method, target, None if body is None else json.dumps(body), headers)
            reply = connection.getresponse()
            status, value = reply.status, json.load(reply)
        except (OSError, http.client.HTTPException, ValueError) as cause:
            status, value = 503, {"message": f"{address} doesn't answer: {cause}"}
        finally:
            connection.close()

        if status == 200:
            return value
        if status >= 500 or status == 429:
            self._preferred = (index + 1) % len(self._addresses)
            raise Retry(value["message"])
        if not isinstance(value["error"], dict) or "refused" not in value["error"]:
            raise Error(value["message"])
        # A refusal is a name, or an object with that one key.
        refusal = value["error"]["refused"]
        reason = refusal if isinstance(refusal, str) else next(iter(refusal))
        raise Retry(value["message"]) if reason == "superseded" else Refused(reason, value["message"])
