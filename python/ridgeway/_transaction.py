"""The transactions of the fsspec file system."""

from __future__ import annotations

import asyncio
import errno
import gc
import sys
import threading
import weakref
from collections.abc import Callable, Sequence
from pathlib import PurePosixPath
from typing import NamedTuple

import fsspec.transaction

from ridgeway._native import get_fork_count
from ridgeway._wrappers import create_open_file_error
from ridgeway._writers import FileWriter


class _Owner(NamedTuple):
    fork_count: int
    thread: threading.Thread
    task: asyncio.Task[object] | None

    def is_running(self) -> bool:
        return self.thread in threading.enumerate() and not (self.task and self.task.done())


def _get_current_owner() -> _Owner:
    try:
        task = asyncio.current_task()
    except RuntimeError:
        task = None
    return _Owner(get_fork_count(), threading.current_thread(), task)


def _normalize_path(path: str) -> PurePosixPath:
    return PurePosixPath(path.lstrip("/"))


class PendingFiles:
    def __init__(self, wrapper: object = None) -> None:
        self.wrapper = wrapper  # The wrapping file system whose start_transaction was called.
        self.files: list[tuple[FileWriter, _Owner]] = []
        self.first_file_indexes: list[int] = []  # For each open `with` block.
        # For each start_transaction inside a block: the number of open blocks, and the first file.
        self.nested_starts: list[tuple[int, int]] = []
        self._files_by_path: dict[PurePosixPath, list[FileWriter]] = {}
        self._commits: bool | None = None  # Set at the end of the transaction.

    def add_file(self, file: FileWriter, owner: _Owner | None = None) -> None:
        self.files.append((file, owner or _get_current_owner()))
        self._files_by_path.setdefault(_normalize_path(file.path), []).append(file)
        if self._commits is not None:
            file.end_transaction(self._commits)

    def list_files(self, path: str) -> list[FileWriter]:
        return self._files_by_path.get(_normalize_path(path), [])

    def has_path(self, path: str) -> bool:
        return any(file.is_pending() for file in self.list_files(path))

    def _is_superseded(self, file: FileWriter) -> bool:
        last_file = self.list_files(file.path)[-1]
        return last_file is not file and last_file.is_pending() and not file.is_open_after_trailer()

    def end_nested_transaction(self, first_file_index: int, commits: bool) -> None:
        self.nested_starts = [(block_count, index) for block_count, index in self.nested_starts
                              if block_count <= len(self.first_file_indexes)]
        while not commits and len(self.files) > first_file_index:
            self.files.pop()[0].end_transaction(commits=False)

    def prepare_commit(self, transaction_owner: _Owner) -> None:
        """Discards all files and raises if one is open, unless another owner can still close it."""
        owners = (transaction_owner, _get_current_owner())
        # A file that the program has dropped has a local variable, `files` and `_files_by_path`.
        local_object = object()
        internal_reference_count = sys.getrefcount(local_object) + 2
        try:
            if any(owner not in owners and file.is_open_after_trailer()
                   for file, owner in list(self.files)):
                gc.collect()  # A closed TarFile is in a reference cycle that holds its file.
            for file, owner in list(self.files):
                if (owner in owners or not owner.is_running()
                        or (sys.getrefcount(file) == internal_reference_count
                            and not self._is_superseded(file))):
                    file.prepare_commit()
                elif file.is_open_after_trailer():
                    # Its owner may add another gzip member, or may never close it.
                    raise create_open_file_error(file.path)
        except BaseException:
            self.complete(commits=False)
            raise

    def complete(self, commits: bool) -> None:
        self._commits = commits
        files = iter(list(self.files))
        try:
            for file, _ in files:
                file.end_transaction(commits)
        except BaseException:
            for file, _ in files:
                file.end_transaction(commits=False)
            raise


class Transaction(fsspec.transaction.Transaction):
    """Unlike fsspec's, it ends even if a commit fails, nests, and does not exist in a child.

    Each thread or asyncio task that starts it has its own. Others, such as a pool's threads, join
    the one that is open, and cannot write while several are.
    """

    def __init__(self, file_system: fsspec.AbstractFileSystem,
                 wrapped_transactions: Sequence[Transaction] = ()) -> None:
        """A commit passes its files to the first of `wrapped_transactions` that the caller has."""
        super().__init__(weakref.proxy(file_system))  # A cycle would keep its sockets open.
        self._wrapped_transactions = wrapped_transactions
        self._pending: dict[_Owner, PendingFiles] = {}
        self._superseded_owners: set[_Owner] = set()
        self._wrapping_transactions: set[weakref.ref[Transaction]] = set()
        for wrapped_transaction in wrapped_transactions:
            references = wrapped_transaction._wrapping_transactions
            references.add(weakref.ref(self, references.discard))

    def __enter__(self) -> Transaction:
        self.enter_block()
        return self

    def enter_block(self, wrapper: object = None) -> None:
        owner = _get_current_owner()
        pending = self._pending.get(owner)
        if pending is None or not pending.first_file_indexes:
            self.start(wrapper)
            pending = self._pending[owner]
        pending.first_file_indexes.append(len(pending.files))

    def __exit__(self, exception_type: object, *details: object) -> None:
        # A generator's block may end in another thread or task.
        owner = self._find_owner(lambda _, pending: bool(pending.first_file_indexes))
        pending = self._pending.get(owner)
        if pending is None:
            return
        if len(pending.first_file_indexes) <= 1:
            return self._complete_transaction(owner, commits=exception_type is None)
        pending.end_nested_transaction(pending.first_file_indexes.pop(), exception_type is None)

    def _find_owner(self, is_eligible: Callable[[_Owner, PendingFiles], bool]) -> _Owner:
        """Prefers the caller's own transaction, and then the one in which its event loop runs."""
        owner = _get_current_owner()
        open_owners = [candidate for candidate, pending in list(self._pending.items())
                       if candidate.fork_count == owner.fork_count
                       and (candidate == owner or is_eligible(candidate, pending))]
        if owner in open_owners or not open_owners:
            return owner
        if owner._replace(task=None) in open_owners:
            return owner._replace(task=None)
        if len(open_owners) > 1:
            raise OSError(errno.EBUSY, f"this call could belong to {len(open_owners)} transactions "
                          "of other threads or tasks; give each its own file system, with "
                          "skip_instance_cache=True")
        return open_owners[0]

    def is_open(self) -> bool:
        return bool(self._pending)

    def is_started_by_caller(self) -> bool:
        owner = _get_current_owner()
        return owner in self._pending or owner._replace(task=None) in self._pending

    def find_pending_files(self) -> PendingFiles | None:
        """Returns None outside a transaction."""
        return self._pending.get(self._find_owner(
            lambda owner, pending: owner.is_running() or bool(pending.first_file_indexes)))

    def find_readable_files(self) -> PendingFiles:
        """A read that could belong to several transactions sees none of their files."""
        try:
            return self.find_pending_files() or PendingFiles()
        except OSError:
            return PendingFiles()

    def _list_pending_groups(self) -> list[PendingFiles]:
        """Includes the caller's transactions on the caches that wrap this file system."""
        groups = [self.find_pending_files() or PendingFiles()]
        for reference in list(self._wrapping_transactions):
            if (transaction := reference()) and transaction.is_started_by_caller():
                groups += transaction._list_pending_groups()
        return groups

    def has_pending_file(self, path: str) -> bool:
        return any(group.has_path(path) for group in self._list_pending_groups())

    def check_no_pending_file(self, paths: list[str]) -> None:
        """Raises if the commit would write a file at or below one of `paths`."""
        checked_paths = set(map(_normalize_path, paths))
        for file in (file for group in self._list_pending_groups() for file, _ in group.files):
            file_path = _normalize_path(file.path)
            if file.is_pending() and not checked_paths.isdisjoint([file_path, *file_path.parents]):
                raise OSError(errno.EBUSY, "the file exists only after its transaction, so move "
                              "it then", file.path)

    def start(self, wrapper: object = None) -> None:
        """Outside a `with` block, discards the files of a transaction that was never ended."""
        owner = _get_current_owner()
        former = self._pending.get(owner, PendingFiles())
        if former.first_file_indexes:
            former.nested_starts.append((len(former.first_file_indexes), len(former.files)))
            return
        if owner in self._pending and former.wrapper is not wrapper:
            raise OSError(errno.EBUSY, "another file system has started a transaction on the same "
                          "instance; end it first, or wrap one with skip_instance_cache=True")
        self._pending[owner] = PendingFiles(wrapper)
        if former.files:
            self._superseded_owners.add(owner)
        former.complete(commits=False)

    def complete(self, commit: bool = True) -> None:
        owner = _get_current_owner()
        pending = self._pending.get(owner)
        if pending is not None and pending.nested_starts:
            return pending.end_nested_transaction(pending.nested_starts.pop()[1], commit)
        if commit and pending is None and owner in self._superseded_owners:
            self._superseded_owners.remove(owner)
            raise OSError(errno.ECANCELED, "the files of start_transaction were discarded by a "
                          "later transaction, or by the rollback of another thread or task")
        found_owner = self._find_owner(lambda _, pending: not pending.first_file_indexes)
        if not commit and found_owner != owner and found_owner.is_running():
            self._superseded_owners.add(found_owner)
        self._complete_transaction(found_owner, commit)

    def _complete_transaction(self, owner: _Owner, commits: bool) -> None:
        pending = self._pending.pop(owner, PendingFiles())
        if commits:
            pending.prepare_commit(owner)
        outer = self._pending.get(owner._replace(task=None))
        if not (outer and outer.first_file_indexes):
            outer = next((transaction.find_pending_files()
                          for transaction in self._wrapped_transactions
                          if transaction.is_started_by_caller()), None)
        if commits and outer:
            for file, file_owner in pending.files:
                outer.add_file(file, file_owner)
        else:
            pending.complete(commits)
