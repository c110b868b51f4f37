"""The files that the fsspec file system opens for writing."""

from __future__ import annotations

import contextlib
import errno
import functools
import io
import secrets
import sys
import tarfile
import threading
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import fsspec
import fsspec.asyn
from fsspec.compression import compr
from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.zip import ZipFileSystem
from fsspec.spec import AbstractFileSystem

from ridgeway import Entry, Location, VersionMismatchError
from ridgeway._appends import KeptPrefix, RangeReader, find_kept_prefix, read_blocks
from ridgeway._call_stack import (find_wrapper_exception, is_below_finalizer,
                                  is_called_by_encoder_close, is_called_by_failed_wrapper_block,
                                  is_called_by_finalizer, is_called_by_open_file_block,
                                  is_called_by_wrapper, is_called_by_zip_file_system,
                                  is_called_by_zip_member_close, list_block_exceptions,
                                  list_call_sites, list_fsspec_callers, list_wrapper_exits)
from ridgeway._contents import Contents
from ridgeway._duckdb_files import is_called_by_duckdb, is_last_compressed_write
from ridgeway._errors import is_refusal
from ridgeway._finalizers import call_after_other_finalizers
from ridgeway._new_object import NewObject
from ridgeway._overwrites import (create_file, get_inherited_attributes, overwrite_file,
                                  replace_file)
from ridgeway._replaced_files import preserve_file
from ridgeway._unclosed_writers import open_writers
from ridgeway._wrappers import create_open_file_error
from ridgeway._write_order import WriteOrder
from ridgeway.object_store import ObjectStore

_OPEN_URL_CODE = fsspec.core.open.__code__

_EXIT_LOCK_TIMEOUT_S = 1


class _Codec:
    """A value of fsspec's registry of compressors that lets a FileWriter own its compressor."""

    def __init__(self, create_compressor: Callable[..., Any]) -> None:
        self._create_compressor = create_compressor

    def __call__(self, file: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(file, FileWriter) and list_fsspec_callers() and file.can_start_compression():
            file.start_compression(self._create_compressor)
            return file
        return self._create_compressor(file, *arguments, **options)


def adapt_codecs() -> None:
    """fsspec.open adds its compressor itself, whose `close` would not reach the FileWriter."""
    compr.update({name: _Codec(codec) for name, codec in list(compr.items())
                  if name is not None and not isinstance(codec, _Codec)})


def adapt_open_file() -> None:
    """fsspec leaves files to a finalizer: those of a failed open, and a zip archive."""
    open_member, close_member = OpenFile.__enter__, OpenFile.close
    open_members = OpenFiles.__enter__

    def discard_new_writer(open_file: OpenFile, former_files: list[Any]) -> None:
        files = getattr(open_file, "fobjects", former_files)
        if files is not former_files and files and isinstance(files[0], FileWriter):
            files[0].discard()

    @functools.wraps(open_member)
    def enter_open_file(open_file: OpenFile) -> Any:
        former_files = open_file.fobjects
        try:
            return open_member(open_file)
        except BaseException:
            discard_new_writer(open_file, former_files)
            raise

    @functools.wraps(open_members)
    def enter_open_files(open_files: OpenFiles) -> Any:
        members = [(member, getattr(member, "fobjects", [])) for member in open_files]
        try:
            return open_members(open_files)
        except BaseException:
            for member, former_files in members:
                discard_new_writer(member, former_files)
            raise

    @functools.wraps(close_member)
    def close_open_file(open_file: OpenFile) -> None:
        archive = open_file.fs
        file = archive.fo if open_file.fobjects and isinstance(archive, ZipFileSystem) else None
        if isinstance(file, FileWriter):
            file.end_member_block(functools.partial(close_member, open_file), archive.close)
        else:
            close_member(open_file)

    OpenFile.__enter__, OpenFile.close = enter_open_file, close_open_file
    OpenFiles.__enter__ = enter_open_files


def adapt_tar_file() -> None:
    """A TarFile whose block fails makes no call on its `fileobj`, and leaves it to a finalizer."""
    exit_block = tarfile.TarFile.__exit__

    @functools.wraps(exit_block)
    def exit_tar_block(archive: tarfile.TarFile, exception_type: Any, *details: Any) -> None:
        file = getattr(archive.fileobj, "fileobj", archive.fileobj)  # Below a stream, as in "w|".
        if (exception_type is not None and isinstance(file, FileWriter)
                and not getattr(archive, "closed")):
            file.has_failed_tar_block = True
        exit_block(archive, exception_type, *details)

    setattr(tarfile.TarFile, "__exit__", exit_tar_block)


class FileWriter(io.BufferedIOBase):
    """Writes one new object, and then gives it the file's name with one write to the service.

    It changes nothing after an error of `write`, or after an exception in a `with` block that
    closes it. If nobody closes it, `finalize` stores it. In a forked child it is closed, and leaves
    the object to the parent.
    """

    def __init__(self, file_system: AbstractFileSystem, store: ObjectStore, path: str,
                 entry: Entry | None, mode: str, autocommit: bool) -> None:
        """`path` has no link, and `entry` is its present file."""
        self.fs = file_system
        self.path = path
        self.mode = mode
        self.autocommit = autocommit
        self.committed_version: int | None = None
        self.has_last_write_failed = False  # Or it was the end of a wrapper's failed block.
        self.has_failed_tar_block = False  # Since the last write.
        self._is_opened_by_duckdb = is_called_by_duckdb()
        self._object = NewObject(store, file_system.client)
        self._output: Any = self._object  # Or a compressor that writes to it.
        self.written_bytes = 0
        self._appended_version: int | None = None
        self._copied_bytes = 0  # The prefix of the object that is a copy of `_appended_version`.
        self._kept = KeptPrefix([], 0)  # What precedes the object in the file.
        self._read_kept_range: RangeReader | None = None
        self._is_finished = True  # Committed, discarded or not yet open.
        self._error: BaseException | None = None
        self._failed_block_count = len(list_block_exceptions())
        self._finalizer_call_site: tuple[int, int] | None = None
        self._writable_call_site: tuple[int, int] | None = None
        self._is_archive = is_called_by_zip_file_system("__init__")
        self._has_member_block_ended = False
        self._has_one_member = self._is_archive and _OPEN_URL_CODE in list_fsspec_callers()
        self._is_in_block = is_called_by_open_file_block()
        self._ends_with_trailer = False  # Tracked only in a transaction.
        self._lock = threading.RLock()  # Orders writes, `close` and the end of a transaction.
        self._opening_thread = threading.current_thread()
        self.is_unclosed = False  # The program has left it to a finalizer or to the exit.
        self._former_file_description: str | None = None
        self.order = WriteOrder(self, entry)
        self.order.file.writers[self] = None
        self._is_finished = False
        open_writers[self] = self._output

    @property
    def closed(self) -> bool:
        return super().closed or self._object.is_inherited()

    def is_pending(self) -> bool:
        return not self._is_finished and not self._object.is_inherited()

    def __enter__(self) -> FileWriter:
        self._is_in_block = True
        return super().__enter__()

    def __exit__(self, exception_type: object, *details: object) -> None:
        if exception_type is GeneratorExit and not self.closed:  # The program sees no exception.
            warnings.warn(f"{self.path!r} was not written, because its generator was closed",
                          RuntimeWarning)
        self._finish() if exception_type is None else self.discard()

    def __del__(self) -> None:
        # In a cycle, the finalizer of an owner that closes this file may run after this one.
        if self.is_pending():
            call_after_other_finalizers(self.finalize)
        else:
            self.discard()

    def finalize(self) -> None:
        """Stores a file that nobody has closed, unless it is known to be incomplete."""
        if not self.is_pending():
            return
        if threading.current_thread() is fsspec.asyn.iothread[0]:  # The store may wait for it.
            return threading.Thread(target=self.finalize, daemon=False).start()
        if self.closed or not self.autocommit or self._has_failed():
            omitted_step = "committed" if self.closed else "closed"
            self.discard()
            message = f"{self.path!r} was not {omitted_step}, so it was not written"
            self._error = OSError(errno.ECANCELED, message)
            return warnings.warn(message, RuntimeWarning)
        self._finish_unclosed()

    def _has_failed(self) -> bool:
        return self._error is not None or self.has_last_write_failed

    def _finish_unclosed(self) -> None:
        self.is_unclosed = True
        self._finish()
        if self._former_file_description is not None:
            warnings.warn(f"{self.path!r} was not closed, and is stored as it was; the former file "
                          f"is {self._former_file_description}", RuntimeWarning)

    def lock_for_exit(self, locks: contextlib.ExitStack) -> bool:
        """Returns False if the exit must not store this file. Otherwise `locks` gets its lock."""
        if self.closed or not self.autocommit:
            return False
        thread = self._opening_thread
        if ((self._is_in_block and thread.daemon and thread.is_alive())
                or not self._lock.acquire(timeout=_EXIT_LOCK_TIMEOUT_S)):
            print(f"{self.path!r} was not written, because a daemon thread is still writing it",
                  file=sys.stderr)
            return False
        locks.callback(self._lock.release)
        return True

    def _dealloc_warn(self, wrapper: object) -> None:
        """The finalizer of a wrapper of the io module calls this, and then `close`."""
        self._finalizer_call_site = list_call_sites()[0]
        if isinstance(wrapper, io.TextIOWrapper) and wrapper.buffer is self:
            # Otherwise it would also call this when its owner in a reference cycle closes it.
            setattr(wrapper, "_finalizing", False)

    def writable(self) -> bool:
        self._writable_call_site = list_call_sites()[0]
        return True

    def seekable(self) -> bool:
        """A new text wrapper decides on a byte order mark by `tell`, but only if this is True.

        Its constructor calls `writable` and this method within one instruction of the program.
        """
        writable_call_site, self._writable_call_site = self._writable_call_site, None
        return writable_call_site == list_call_sites()[0]

    def tell(self) -> int:
        return self.written_bytes

    def write(self, data: Any) -> int:
        self._check_open()  # In a forked child, a thread that no longer exists may hold the lock.
        with self._get_lock():
            self._check_open()
            self.has_last_write_failed, self.has_failed_tar_block = True, False
            data = data if isinstance(data, bytes) else memoryview(data).tobytes()
            with self._discard_on_error():
                self._output.write(data)
            self.written_bytes += len(data)
            self.has_last_write_failed = (sys.exc_info()[1] is not None
                                          and is_called_by_failed_wrapper_block())
            self._ends_with_trailer = (not self.autocommit and is_called_by_encoder_close(self)
                                       and not self._has_failed_block())
        if self._is_archive and is_called_by_zip_member_close():
            self._record_member_close()
        if self._is_opened_by_duckdb and self.autocommit and is_last_compressed_write(len(data)):
            self._finish_unclosed()
        return len(data)

    def flush(self) -> None:
        """ZipFileSystem.close ends with this call. It closes its file never, or in a finalizer."""
        super().flush()
        # The only member can outlive its ZipFileSystem. The ZipFile's finalizer then calls this.
        is_complete = ((self._has_one_member and self._has_member_block_ended)
                       or (self._is_archive and is_called_by_zip_file_system("close")))
        if is_complete and self._is_archive and not self._is_archive_abandoned():
            self._is_archive = False
            self._finish()

    def end_member_block(self, close_member: Callable[[], None],
                         close_archive: Callable[[], None]) -> None:
        """The archive of fsspec.open is complete with its only member."""
        if self._is_archive and find_wrapper_exception() is not None:
            self._error = OSError(errno.ECANCELED, "a member's block has failed", self.path)
        close_member()
        self._has_member_block_ended = True
        has_block_failed = self._error is not None and self.is_pending()  # Other errors discard.
        if self._has_one_member and not has_block_failed:
            close_archive()

    def append_to(self, contents: Contents) -> None:
        """Acts as `copy_from`, but the file keeps its objects where that is possible."""
        with self._discard_on_error():
            self._kept = find_kept_prefix(self.fs.object_store, contents.entry)
        self._read_kept_range = contents.read_range
        self.written_bytes = self._kept.size
        self.copy_from(contents)

    def copy_from(self, contents: Contents) -> None:
        """Except in mode "w", the commit then fails if the file has changed since `contents`."""
        with self._discard_on_error():
            self.writelines(read_blocks(contents.read_range, self._kept.size, contents.entry.size))
            if "w" not in self.mode:
                self._appended_version = contents.entry.version
                self._copied_bytes = contents.entry.size - self._kept.size

    def can_start_compression(self) -> bool:
        return self._output is self._object

    def start_compression(self, create_compressor: Callable[..., Any]) -> None:
        """Compresses all later writes. `create_compressor` is a value of fsspec's registry."""
        self._output = create_compressor(self._object, mode="w")
        open_writers[self] = self._output
        self.written_bytes = 0

    def close(self) -> None:
        """Raises unless the contents are stored, wait for a transaction, or had been discarded.

        If another context manager calls it after an exception, the file's own block decides.
        """
        finalizer_call_site, self._finalizer_call_site = self._finalizer_call_site, None
        if (finalizer_call_site in list_call_sites() or is_called_by_finalizer()
                or self._is_archive_abandoned()):
            return
        error = find_wrapper_exception()
        if OpenFile.__exit__.__code__ in list_fsspec_callers():
            self.__exit__(None if error is None else type(error), error)
        elif error is None and (list_wrapper_exits() or not self._has_failed_block()):
            self._finish()
        elif self._is_in_block:
            self._close_object()
        elif not self.closed and (error is not None or is_called_by_wrapper()):
            error = error or list_block_exceptions()[0]
            self.__exit__(type(error), error)
            raise error  # This call must not report success.
        else:
            self._finish()

    def is_open_after_trailer(self) -> bool:
        return self._ends_with_trailer and not self.closed and not self._is_in_block

    def prepare_commit(self) -> None:
        """Raises if the file is open outside a `with` block: a wrapper may still buffer data."""
        with self._get_lock():
            if self.closed or self._is_in_block:
                return
            if not self._ends_with_trailer:
                raise create_open_file_error(self.path)
            self._close_object()

    def end_transaction(self, commits: bool) -> None:
        """With `commits`, a file that is still in use is stored at its own `close`."""
        with self._get_lock():
            is_in_use = self._is_in_block or not self.closed
            if commits and is_in_use and self.is_pending():
                self.autocommit = True
            elif commits:
                self.commit()
            elif self.is_pending():
                if is_in_use:
                    self._error = OSError(errno.ECANCELED, "the file's transaction has failed",
                                          self.path)
                self.discard()

    def commit(self) -> None:
        """Creates or replaces the file. An fsspec transaction calls it at its end."""
        self._close_object()
        if not self.is_pending():
            return
        if self.is_unclosed and (self.order.file.path is None
                                 or self.order.overwritten_offset == self.written_bytes):
            self.discard()
            return warnings.warn(f"{self.path!r} was not closed before this process removed or "
                                 "replaced it, so it was not written", RuntimeWarning)
        with self._discard_on_error():
            self._is_finished = True
            # From here on a file may have the object, so only a refusal lets discard delete it.
            locations, self._object.locations = self._object.locations, []
            try:
                entry = self._store_entry(locations)
            except OSError as error:
                if is_refusal(error):
                    self._object.locations = locations
                raise
        self.committed_version = entry.version
        self.order.record_commit(self, entry)

    def discard(self) -> None:
        """Deletes the object, unless a file may have it."""
        if self._object.is_inherited():
            return
        self._is_finished = True
        super().close()
        self._object.delete_object()
        with contextlib.suppress(Exception):
            self._output.close()

    def _has_failed_block(self) -> bool:
        """A block that had already failed when the file was opened does not count."""
        return len(list_block_exceptions()) > self._failed_block_count

    def _get_lock(self) -> threading.RLock:
        """Raises if an exiting interpreter has stopped the thread that holds the lock."""
        if sys.is_finalizing():
            if not self._lock.acquire(blocking=False):
                raise OSError(errno.ECANCELED, "the interpreter's exit has stopped a daemon thread "
                              "that was writing the file", self.path)
            self._lock.release()
        return self._lock

    def _record_member_close(self) -> None:
        """Covers a member that is closed by its own block or a library's, not by its OpenFile."""
        exits = list_wrapper_exits("zipfile")
        if exits or (self._has_one_member and not is_below_finalizer()):
            self._has_member_block_ended = True
            if any(error is not None for error in exits) if exits else self._has_failed_block():
                self._error = OSError(errno.ECANCELED, "a member's block has failed", self.path)

    def _is_archive_abandoned(self) -> bool:
        """The archive of fsspec.open_files is complete, although only a finalizer closes it."""
        return (self._is_archive and not self._has_member_block_ended
                and is_called_by_zip_file_system("__del__"))

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError("write to closed file")

    def _finish(self) -> None:
        if not self._object.is_inherited():
            with self._get_lock():
                self._is_in_block = False
                self.commit() if self.autocommit else self._close_object()

    @contextlib.contextmanager
    def _discard_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self._error = error
            self.discard()
            raise

    def _close_object(self) -> None:
        if self._error is not None:
            raise self._error
        if self.closed:
            return
        with self._discard_on_error():
            super().close()
            self._output.close()
            self._object.complete_object()

    def _get_expected_version(self) -> int | None:
        return self._appended_version

    def _store_entry(self, locations: list[Location]) -> Entry:
        version = self._get_expected_version()
        if self.is_unclosed:
            return self._store_unclosed_entry(locations, version)
        if version is None and "w" in self.mode:
            with self._object.guard_publication():
                return overwrite_file(self.fs.client, self.path, self._object.tell(), locations,
                                      self.order.file.entry)
        if version is None:
            return self._create_entry(self.path, locations)
        all_locations = self._kept.locations + locations
        layout = "concatenation" if len(all_locations) > 1 else None
        try:
            with self._object.guard_publication():
                return self.fs.client.update(self.path, self._kept.size + self._object.tell(),
                                             all_locations, if_version=version, layout=layout)
        except VersionMismatchError as error:
            if not (layout and is_refusal(error)
                    and self.fs.client.lookup(self.path).version == version):
                raise
        self._copy_kept_prefix(locations)  # A cluster below feature version 6 stores no layout.
        return self._store_entry(locations)

    def _copy_kept_prefix(self, locations: list[Location]) -> None:
        """Replaces the object, and the items of `locations`, with one that has the whole file."""
        if not self._kept.locations:
            return
        assert self._read_kept_range is not None
        whole = NewObject(self.fs.object_store, self.fs.client)
        try:
            whole.writelines(read_blocks(self._read_kept_range, 0, self._kept.size))
            whole.writelines(self._read_own_blocks(locations, 0))
            whole.complete_object()
        except BaseException:
            whole.delete_object()
            raise
        self._object.locations = list(locations)
        locations[:], whole.locations = whole.locations, []
        self._object.delete_object()
        self._object = whole
        self._copied_bytes += self._kept.size
        self._kept = KeptPrefix([], 0)

    def _create_entry(self, path: str, locations: list[Location], **attributes: Any) -> Entry:
        with self._object.guard_publication():
            return create_file(self.fs.client, path, self._object.tell(), locations, **attributes)

    def _store_unclosed_entry(self, locations: list[Location], version: int | None) -> Entry:
        """Replaces only contents that this process knows, and that it has preserved."""
        path = self.order.file.path or self.path
        merged = NewObject(self.fs.object_store, self.fs.client)
        is_entry_sent = False
        contents = None
        try:
            self._copy_kept_prefix(locations)
            contents = self.fs._get_contents(path) if self.fs.exists(path) else None
            self._check_replaceable(contents and contents.entry, version)
            if contents is None:
                is_entry_sent = True
                return self._create_entry(path, locations)
            size = self._object.tell()
            if self.order.appended_bytes or ("a" in self.mode
                                             and version != contents.entry.version):
                merged.writelines(self._read_merged_blocks(contents, locations))
                merged.complete_object()
                size = merged.tell()
            if contents.entry.size:
                self._former_file_description = preserve_file(self.fs.client, self.fs.object_store,
                                                              path, contents)
            is_entry_sent = True
            with (merged if merged.locations else self._object).guard_publication():
                if contents.entry.layout and "w" in self.mode:  # An update would keep it.
                    entry = replace_file(self.fs.client, path, size, merged.locations or locations,
                                         contents.entry)
                else:
                    entry = self.fs.client.update(path, size, merged.locations or locations,
                                                  if_version=contents.entry.version)
        except OSError as error:
            if is_entry_sent and not is_refusal(error):
                raise
            merged.delete_object()
            description = self._store_sibling(
                path, locations, contents.entry if contents else self.order.file.entry)
            raise OSError(errno.EIO, f"the unclosed file is {description}, because it cannot "
                          "safely replace the existing one", path) from error
        if merged.locations:
            self._object.locations = locations
            self._object.delete_object()
        return entry

    def _check_replaceable(self, entry: Entry | None, version: int | None) -> None:
        if self.has_failed_tar_block and entry is not None and entry.size:
            raise OSError(errno.ECANCELED, "the block of the file's TarFile has failed", self.path)
        former_bytes = (entry.size if entry else 0) - self.order.appended_bytes
        if (not self.order.file.has_contents_of(entry) or self.order.overwritten_offset is not None
                or min(former_bytes, self.order.appended_bytes) < 0  # A cache's writer truncated.
                or ("w" in self.mode and self.order.earlier_close_offset == self.written_bytes)
                or ("x" in self.mode and former_bytes)
                or ("r" in self.mode and version != (entry and entry.version))):
            raise OSError(errno.ESTALE, "the file has changed since it was opened", self.path)

    def _read_own_blocks(self, locations: list[Location], first_offset: int) -> Iterator[bytes]:
        def read_object_range(start: int, end: int) -> bytes:
            data = self.fs.object_store.read_range(locations[0], start, end)
            if len(data) != end - start:
                raise OSError(errno.EIO, f"the object {locations[0]} is truncated", self.path)
            return data

        return read_blocks(read_object_range, first_offset, self._object.tell())

    def _read_merged_blocks(self, contents: Contents, locations: list[Location]) -> Iterator[bytes]:
        """Yields the bytes of earlier writers (in mode "a"), of this one, and of later appends."""
        append_offset = contents.entry.size - self.order.appended_bytes
        yield from read_blocks(contents.read_range, 0, append_offset if "a" in self.mode else 0)
        yield from self._read_own_blocks(locations, self._copied_bytes)
        yield from read_blocks(contents.read_range, append_offset, contents.entry.size)

    def _store_sibling(self, path: str, locations: list[Location], model: Entry | None) -> str:
        """Returns a description of where the bytes are. They get the attributes of `model`."""
        sibling_path = f"{path}.unclosed-{secrets.token_hex(4)}"
        try:
            self._create_entry(sibling_path, locations, **get_inherited_attributes(model))
        except OSError as error:
            return f"kept only in the objects {locations} ({error})"
        return f"stored as {sibling_path!r}"


class TextWriter(io.TextIOWrapper):
    """A FileWriter for text."""

    def __init__(self, writer: FileWriter, **options: Any) -> None:
        self._writer = writer
        self._has_last_write_failed = False
        super().__init__(writer, **options)  # type: ignore[arg-type]

    def __enter__(self) -> TextWriter:
        self._writer.__enter__()
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        if exception_type is None and not self.closed:
            try:
                self.flush()
            except BaseException:
                self._writer.discard()
                raise
        self._writer.__exit__(exception_type)

    def __del__(self) -> None:
        """Unlike the base class's finalizer, leaves the FileWriter to its own."""
        if self._has_last_write_failed:
            self._writer.has_last_write_failed = True
        elif not self._writer.closed:
            with contextlib.suppress(ValueError):  # After `detach`.
                self.flush()

    def write(self, text: str) -> int:
        self._has_last_write_failed = True
        character_count = super().write(text)
        self._has_last_write_failed = False
        return character_count

    def close(self) -> None:
        try:
            super().close()
        finally:
            self._writer.close()  # The base class skips it after an error of `write`.


def open_writer(file_system: AbstractFileSystem, path: str, mode: str, block_size: object = None,
                cache_options: object = None, compression: str | None = None,
                **options: Any) -> FileWriter | TextWriter:
    """Replaces AbstractFileSystem.open, whose wrappers for text and compression hide errors."""
    path = file_system._strip_protocol(path)
    compression = fsspec.core.get_compression(path, compression)
    text_options = {key: options.pop(key, None) for key in ("encoding", "errors", "newline")}
    writer = file_system._open(path, mode if "b" in mode else mode.replace("t", "") + "b",
                               joins_transaction=not options.get("autocommit"), **options)
    try:
        if compression is not None:
            writer.start_compression(compr[compression])
        return writer if "b" in mode else TextWriter(writer, **text_options)
    except BaseException:
        writer.discard()
        raise
