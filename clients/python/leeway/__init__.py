"""The Python client of Leeway. Start at `Client`."""

from ._client import Client
from ._model import (
    Answer,
    BadRequest,
    Conflict,
    Deleted,
    Denied,
    Interval,
    LeewayError,
    NotFound,
    Notice,
    Query,
    Status,
    Unavailable,
)
from ._watch import Watch

__all__ = [
    "Answer",
    "BadRequest",
    "Client",
    "Conflict",
    "Deleted",
    "Denied",
    "Interval",
    "LeewayError",
    "NotFound",
    "Notice",
    "Query",
    "Status",
    "Unavailable",
    "Watch",
]
