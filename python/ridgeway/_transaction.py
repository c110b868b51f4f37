"""The transactions of the fsspec file system."""

from __future__ import annotations

import weakref

import fsspec.transaction

from ridgeway._native import get_fork_count
from ridgeway._writers import FileWriter


class Transaction(fsspec.transaction.Transaction):
    """Unlike fsspec's, it ends even if a commit fails, nests, and does not exist in a child."""

    def __init__(self, file_system: fsspec.AbstractFileSystem) -> None:
        super().__init__(weakref.proxy(file_system))  # A cycle would keep its sockets open.
        self.files: list[FileWriter] = []
        self._fork_count: int | None = None  # None unless the transaction has started.
        self._first_file_indexes: list[int] = []  # For each open `with` block.

    def __enter__(self) -> Transaction:
        self.start()
        self._first_file_indexes.append(len(self.files))
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        first_file_index = self._first_file_indexes.pop() if self._first_file_indexes else 0
        if not self._first_file_indexes:
            self.complete(commit=exception_type is None)
        elif exception_type is not None:
            while len(self.files) > first_file_index:
                self.files.pop().discard()

    def is_open(self) -> bool:
        return self._fork_count == get_fork_count()

    def start(self) -> None:
        if not self.is_open():
            self.files, self._first_file_indexes = [], []
            self._fork_count = get_fork_count()

    def complete(self, commit: bool = True) -> None:
        files, self.files, self._fork_count = self.files, [], None
        try:
            for file in files if commit else []:
                file.commit()
        finally:
            for file in files:
                file.discard()  # Leaves a committed file alone.
