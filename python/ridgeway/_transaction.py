"""The transactions of the fsspec file system."""

from __future__ import annotations

import errno
import threading
import weakref
from pathlib import PurePosixPath

import fsspec.transaction

from ridgeway._native import get_fork_count
from ridgeway._writers import FileWriter


class _PendingFiles:
    def __init__(self) -> None:
        self.files: list[FileWriter] = []
        self.first_file_indexes: list[int] = []  # For each open `with` block.


class Transaction(fsspec.transaction.Transaction):
    """Unlike fsspec's, it ends even if a commit fails, nests, and does not exist in a child.

    Each thread that starts it has its own. Other threads, such as a pool's, join the oldest.
    """

    def __init__(self, file_system: fsspec.AbstractFileSystem) -> None:
        super().__init__(weakref.proxy(file_system))  # A cycle would keep its sockets open.
        self._pending: dict[tuple[int, int], _PendingFiles] = {}  # By fork count and thread.

    def __enter__(self) -> Transaction:
        self.start()
        pending = self._pending[self._find_key()]
        pending.first_file_indexes.append(len(pending.files))
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        pending = self._pending.get((get_fork_count(), threading.get_ident()))
        if pending is None:
            return
        if len(pending.first_file_indexes) <= 1:
            return self.complete(commit=exception_type is None)
        first_file_index = pending.first_file_indexes.pop()
        while exception_type is not None and len(pending.files) > first_file_index:
            pending.files.pop().discard()

    def _find_key(self) -> tuple[int, int]:
        own_key = (get_fork_count(), threading.get_ident())
        open_keys = [key for key in list(self._pending) if key[0] == own_key[0]]
        return own_key if own_key in open_keys or not open_keys else open_keys[0]

    def find_pending_files(self) -> list[FileWriter] | None:
        """Returns None outside a transaction."""
        pending = self._pending.get(self._find_key())
        return None if pending is None else pending.files

    def check_no_pending_file(self, paths: list[str]) -> None:
        """Raises if the commit would write a file at or below one of `paths`."""
        checked_paths = {PurePosixPath(path.lstrip("/")) for path in paths}
        for file in self.find_pending_files() or []:
            file_path = PurePosixPath(file.path.lstrip("/"))
            if file.is_pending() and not checked_paths.isdisjoint([file_path, *file_path.parents]):
                raise OSError(errno.EBUSY, "the file exists only after its transaction, so move "
                              "it then", file.path)

    def start(self) -> None:
        """Outside a `with` block, drops the files of a transaction that was never ended."""
        key = (get_fork_count(), threading.get_ident())
        if key not in self._pending or not self._pending[key].first_file_indexes:
            self._pending[key] = _PendingFiles()

    def complete(self, commit: bool = True) -> None:
        files = self._pending.pop(self._find_key(), _PendingFiles()).files
        try:
            for file in files if commit else []:
                file.commit()
        finally:
            for file in files:
                file.discard()  # Leaves a committed file alone.
