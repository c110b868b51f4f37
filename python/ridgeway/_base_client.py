"""The lifetime that the blocking and the asyncio client share: configuration, fork and pickling."""

from __future__ import annotations

import abc
import os
from typing import Any, Generic, TypeVar

from ridgeway import _native
from ridgeway._types import Path

Connection = TypeVar("Connection")


class BaseClient(abc.ABC, Generic[Connection]):
    def __init__(self, config: Path | None = None, timeout: float | None = None) -> None:
        """Reads the configuration and the credentials, but sends nothing.

        `config` is the path of client.toml, by default $RIDGEWAY_CONFIG. `timeout` bounds each
        operation with its retries, in seconds, and overrides the file's `timeout_s`.
        """
        if config is None:
            config = os.environ.get("RIDGEWAY_CONFIG")
        if not config:
            raise ValueError("pass the path of client.toml, or set RIDGEWAY_CONFIG")
        self._config_path = os.path.abspath(os.fsdecode(config))
        self._timeout = timeout
        self._config = _native.load_config(self._config_path, timeout)
        self._fork_count = _native.get_fork_count()
        self._pickled_cluster: tuple[int, int] | None = None
        self._connection: Connection | None = self._open_connection()

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle holds the path of the configuration and the cluster's id, no credentials."""
        return type(self), (self._config_path, self._timeout), self._get_cluster()

    def __setstate__(self, cluster: tuple[int, int]) -> None:
        # A stored pickle may outlive its cluster, so the seeds can still choose another.
        self._get_backend(self._get_connection()).inherit_cluster(cluster, False)
        self._pickled_cluster = cluster

    def __repr__(self) -> str:
        return f"ridgeway.{type(self).__name__}({self._config_path!r}, timeout={self._timeout})"

    def close(self) -> None:
        """Frees the sockets once the pending operations and iterators have ended."""
        self._connection = None

    @abc.abstractmethod
    def _open_connection(self) -> Connection:
        ...

    @abc.abstractmethod
    def _get_backend(self, connection: Connection) -> _native.Backend:
        ...

    def _get_cluster(self) -> tuple[int, int] | None:
        """Returns the id and the incarnation of the client's cluster, if it has one yet."""
        return self._get_confirmed_cluster() or self._pickled_cluster

    def _get_confirmed_cluster(self) -> tuple[int, int] | None:
        connection = self._connection
        cluster = None if connection is None else self._get_backend(connection).get_cluster()
        return cluster if cluster and cluster[0] != 0 else None

    def _get_connection(self) -> Connection:
        # A child that kept its parent's identity would have its writes taken for retries.
        fork_count = _native.get_fork_count()
        if fork_count != self._fork_count and self._connection is not None:
            child_connection = self._open_connection()
            if cluster := self._get_cluster():
                is_final = self._get_confirmed_cluster() is not None
                self._get_backend(child_connection).inherit_cluster(cluster, is_final)
            if fork_count != self._fork_count:  # Another thread may have opened one meanwhile.
                self._connection, self._fork_count = child_connection, fork_count
        connection = self._connection
        if connection is None:
            raise ValueError("the client is closed")
        return connection
