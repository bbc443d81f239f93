"""One exception for each kind of failure. A failure on a distant node keeps its kind."""

from typing import ClassVar


class RotamaxError(Exception):
    """The base class of all of rotamax's exceptions."""

    kind: ClassVar[str]


class BadInputError(RotamaxError, ValueError):
    """The options or the data are invalid. Trying again cannot help."""

    kind = "bad_input"


class NoCapacityError(RotamaxError):
    """There is not enough memory or disk. The message says how much is needed."""

    kind = "no_capacity"


NoRoomError = NoCapacityError
"""The former name of `NoCapacityError`."""


class OverQuotaError(NoCapacityError):
    """Your disk quota does not allow it, though the cluster may have room."""

    kind = "over_quota"


class AuditFailedError(RotamaxError):
    """A model is not what its data and configuration give."""

    kind = "audit_failed"


class DamagedError(RotamaxError):
    """Stored or received bytes do not match their checksum."""

    kind = "damaged"


class NotFoundError(RotamaxError, LookupError):
    """There is no such job, epoch or file."""

    kind = "not_found"


class UnavailableError(RotamaxError, ConnectionError):
    """The cluster is down, cut off or not ready. Trying again may help."""

    kind = "unavailable"


class NeedsRecoveryError(RotamaxError):
    """etcd has lost changes, and the cluster waits for `rotamax cluster recover`."""

    kind = "needs_recovery"


class FencedError(RotamaxError):
    """The sender had been replaced, and what it sent was rejected."""

    kind = "fenced"


class CancelledError(RotamaxError):
    """The job was cancelled."""

    kind = "cancelled"


class IoError(RotamaxError, OSError):
    """The operating system reported a failure that has no more specific kind."""

    kind = "io"


class InternalError(RotamaxError):
    """A bug in rotamax: some work panicked, or kept crashing nodes."""

    kind = "internal"


class DeniedError(RotamaxError, PermissionError):
    """You may not do that, or your certificate has been revoked or has expired."""

    kind = "denied"


_EXCEPTIONS: list[type[RotamaxError]] = [*RotamaxError.__subclasses__(), OverQuotaError]
_KINDS = {exception.kind: exception for exception in _EXCEPTIONS}


def _of_kind(kind: str, message: str) -> RotamaxError:
    return _KINDS.get(kind, RotamaxError)(message)
