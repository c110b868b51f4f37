"""Maps the service's error codes to exceptions, all of which are OSErrors."""

from __future__ import annotations

import errno


class VersionMismatchError(OSError):
    """The entry's version differs from `if_version`. Nothing was changed."""


class UnavailableError(OSError):
    """The operation was certainly not applied. It may be retried."""


class OutcomeUnknownError(OSError):
    """The timeout passed while a write was in doubt. It may have been applied, or still be."""


class CursorExpiredError(OSError):
    """The change feed no longer has all changes after the cursor. Start again from a backup."""


# OSError itself chooses the built-in subclass for an error number.
_ERRORS: dict[str, tuple[type[OSError], int]] = {
    "not_found": (OSError, errno.ENOENT),
    "exists": (OSError, errno.EEXIST),
    "not_directory": (OSError, errno.ENOTDIR),
    "is_directory": (OSError, errno.EISDIR),
    "not_empty": (OSError, errno.ENOTEMPTY),
    "invalid_argument": (OSError, errno.EINVAL),
    "name_too_long": (OSError, errno.ENAMETOOLONG),
    "permission_denied": (OSError, errno.EACCES),
    "no_space": (OSError, errno.ENOSPC),
    "quota_exceeded": (OSError, errno.EDQUOT),
    "read_only": (OSError, errno.EROFS),
    "link_loop": (OSError, errno.ELOOP),
    "version_mismatch": (VersionMismatchError, errno.ESTALE),
    "cursor_expired": (CursorExpiredError, errno.ENODATA),
    "unavailable": (UnavailableError, errno.EAGAIN),
    "outcome_unknown": (OutcomeUnknownError, errno.ETIMEDOUT),
}


def create_error(code: str, message: str, filename: str | bytes | None) -> OSError:
    """Called by the native module."""
    error_type, error_number = _ERRORS.get(code, (OSError, errno.EIO))
    error = (error_type(error_number, message) if filename is None
             else error_type(error_number, message, filename))
    return mark_refusal(error) if code in _ERRORS and code != "outcome_unknown" else error


def mark_refusal(error: OSError) -> OSError:
    setattr(error, "_is_refusal", True)
    return error


def is_refusal(error: BaseException) -> bool:
    """True if `error` proves that the call which raised it changed nothing.

    The type does not prove that: a signal handler can raise any exception from a waiting call.
    """
    return hasattr(error, "_is_refusal")
