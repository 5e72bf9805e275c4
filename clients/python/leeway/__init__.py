"""The Python client of Leeway. Start at `Client`."""

from ._client import Client
from ._model import (
    Alert,
    Answer,
    BadRequest,
    Basis,
    Conflict,
    Deleted,
    Denied,
    Estimate,
    Group,
    Interval,
    LeewayError,
    MissingMember,
    NotFound,
    Notice,
    Query,
    Ranked,
    Result,
    Status,
    Unavailable,
)
from ._watch import Watch

__all__ = [
    "Alert",
    "Answer",
    "BadRequest",
    "Basis",
    "Client",
    "Conflict",
    "Deleted",
    "Denied",
    "Estimate",
    "Group",
    "Interval",
    "LeewayError",
    "MissingMember",
    "NotFound",
    "Notice",
    "Query",
    "Ranked",
    "Result",
    "Status",
    "Unavailable",
    "Watch",
]
