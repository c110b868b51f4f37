"""DuckDB's COPY stores all of its files or raises, and its queries read whole files."""

import contextlib
from unittest import mock

import pytest

from test_fsspec_writers import count_objects, file_system, restore_replaced_files

__all__ = ["file_system"]  # A fixture.

duckdb = pytest.importorskip("duckdb")

ROW_COUNT = 50_000
ROWS = f"SELECT range % 10 AS part, md5(range::text) AS value FROM range({ROW_COUNT})"
FAILING_ROWS = ("SELECT range % 2 AS part, (CASE WHEN range = 900000 THEN 'bad' ELSE range::text "
                "END)::int AS value FROM range(1000000)")


@pytest.fixture
def connection(file_system):
    with duckdb.connect() as connection:
        connection.register_filesystem(file_system)
        yield connection


@pytest.mark.parametrize("name", ["rows.csv.gz", "rows.csv.zst", "rows.json.gz"])
def test_compressed_copy_stores_all_rows(connection, directory, name):
    url = f"ridgeway://{directory}/{name}"
    for _ in range(2):  # The second one renames a temporary file.
        connection.execute(f"COPY ({ROWS}) TO '{url}'")
        assert connection.sql(f"SELECT count(*) FROM '{url}'").fetchall() == [(ROW_COUNT,)]


# DuckDB leaves the other partitions of a failed COPY to their finalizers.
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("compression", ["gzip", "zstd"])
@pytest.mark.parametrize("options", ["", ", PARTITION_BY part"])
def test_compressed_copy_reports_a_refused_commit(connection, file_system, directory, compression,
                                                  options):
    create = file_system.client.create

    def fill_quota_and_create(*arguments, **keywords):
        file_system.client.set_quota(directory, bytes=0)
        return create(*arguments, **keywords)

    with (mock.patch.object(file_system.client, "create", fill_quota_and_create),
          pytest.raises(Exception, match="quota")):
        connection.execute(f"COPY ({ROWS}) TO 'ridgeway://{directory}/rows' "
                           f"(FORMAT csv, COMPRESSION {compression}{options})")


@pytest.mark.parametrize("name", ["rows.csv", "rows.csv.gz", "rows.parquet"])
def test_failed_copy_keeps_the_former_file(connection, file_system, directory, name):
    file_system.pipe(f"{directory}/{name}", b"old")
    with pytest.raises(duckdb.ConversionException):
        connection.execute(f"COPY ({FAILING_ROWS}) TO 'ridgeway://{directory}/{name}'")
    connection.close()
    assert file_system.cat(f"{directory}/{name}") == b"old"


@pytest.mark.parametrize("name", ["rows.csv", "rows.parquet"])
def test_query_reads_the_former_file_beside_an_open_writer(connection, directory, name):
    url = f"ridgeway://{directory}/{name}"
    connection.execute("SET threads = 1")
    connection.execute(f"COPY ({ROWS}) TO '{url}'")
    connection.execute(f"COPY (FROM '{url}' UNION ALL FROM '{url}') TO '{url}' "
                       "(USE_TMP_FILE false)")
    assert connection.sql(f"SELECT count(*) FROM '{url}'").fetchall() == [(2 * ROW_COUNT,)]


@pytest.mark.parametrize("name", ["rows.csv", "rows.json"])
def test_query_reads_no_prefix_of_a_replaced_file(connection, file_system, directory, name):
    url = f"ridgeway://{directory}/{name}"
    connection.execute(f"COPY (FROM range(1000, 1010)) TO '{url}'")
    shorter_contents = file_system.cat(url)
    connection.execute(f"COPY (FROM range(1000, 1030)) TO '{url}'")
    get_size = file_system.size

    def replace_and_get_size(path):
        file_system.pipe(path, shorter_contents)
        return get_size(path)

    with (mock.patch.object(file_system, "size", replace_and_get_size),
          pytest.raises(Exception, match="repeat the query")):
        connection.sql(f"SELECT count(*) FROM '{url}'").fetchall()
    assert connection.sql(f"SELECT count(*) FROM '{url}'").fetchall() == [(10,)]


@pytest.mark.parametrize("name, row", [("rows.csv", b"1000\n"), ("rows.json", b'{"range":1000}\n')])
def test_query_succeeds_beside_an_appender(connection, file_system, directory, name, row):
    url = f"ridgeway://{directory}/{name}"
    connection.execute(f"COPY (FROM range(1000, 1010)) TO '{url}'")
    get_size = file_system.size
    row_counts = [10]

    def append_and_get_size(path):
        with file_system.open(path, "ab") as file:
            file.write(row * 5)
        row_counts.append(row_counts[-1] + 5)
        return get_size(path)

    with mock.patch.object(file_system, "size", append_and_get_size):
        [(row_count,)] = connection.sql(f"SELECT count(*) FROM '{url}'").fetchall()
    assert len(row_counts) > 1 and row_count in row_counts


def test_query_gets_the_size_of_the_version_that_it_has_opened(connection, file_system, directory):
    url = f"ridgeway://{directory}/rows"
    file_system.pipe(url, b"former")
    get_size = file_system.size

    def replace_and_get_size(path):
        file_system.pipe(path, b"longer contents")
        return get_size(path)

    with mock.patch.object(file_system, "size", replace_and_get_size):
        assert connection.sql(f"SELECT size, content FROM read_blob('{url}')").fetchall() == [
            (6, b"former")]


def test_other_callers_get_the_current_size_beside_an_open_reader(file_system, directory):
    file_system.pipe(f"{directory}/rows", b"former")
    with file_system.open(f"{directory}/rows"):
        file_system.pipe(f"{directory}/rows", b"new")
        assert file_system.size(f"{directory}/rows") == 3


@pytest.mark.filterwarnings("ignore:.*was not closed")
@pytest.mark.parametrize("name", ["rows.csv.gz", "rows.csv.zst"])
def test_compressed_copy_without_the_symbols_stores_all_rows(connection, directory, name):
    url = f"ridgeway://{directory}/{name}"
    with mock.patch("ridgeway._duckdb_files.read_native_symbols", return_value=[]):
        connection.execute(f"COPY ({ROWS}) TO '{url}'")
        assert connection.sql(f"SELECT count(*) FROM '{url}'").fetchall() == [(ROW_COUNT,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a finalizer cannot raise")
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.filterwarnings("ignore:.*was not closed")
def test_compressed_copy_without_the_symbols_reports_a_refused_commit(connection, file_system,
                                                                      directory):
    create = file_system.client.create

    def fill_quota_and_create(*arguments, **keywords):
        file_system.client.set_quota(directory, bytes=0)
        return create(*arguments, **keywords)

    with (mock.patch("ridgeway._duckdb_files.read_native_symbols", return_value=[]),
          mock.patch.object(file_system.client, "create", fill_quota_and_create),
          contextlib.suppress(duckdb.Error)):
        connection.execute(f"COPY ({ROWS}) TO 'ridgeway://{directory}/rows.csv.gz'")
        assert file_system.exists(f"{directory}/rows.csv.gz")


@pytest.mark.filterwarnings("ignore:.*was not closed")
def test_wrong_guess_of_the_last_write_raises_and_keeps_the_former_file(file_system, directory):
    file_system.pipe(f"{directory}/rows", b"old")
    with (mock.patch("ridgeway._writers.is_called_by_duckdb", return_value=True),
          mock.patch("ridgeway._writers.is_last_compressed_write", return_value=True)):
        file = file_system.open(f"{directory}/rows", "wb")
        file.write(b"first")
        with pytest.raises(ValueError, match="closed"):
            file.write(b"second")
    assert restore_replaced_files(file_system, f"{directory}/rows") == [b"old"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its cleanup finds no open file")
@pytest.mark.parametrize("name", ["rows.csv", "rows.csv.gz", "rows.csv.zst", "rows.parquet"])
@pytest.mark.parametrize("has_former_file", [False, True])
def test_failed_copy_changes_no_file(connection, file_system, directory, tmp_path, name,
                                     has_former_file):
    files = {f"{directory}/{name}": b"old"} if has_former_file else {}
    file_system.pipe(files)
    with pytest.raises(duckdb.ConversionException):
        connection.execute(f"COPY ({FAILING_ROWS}) TO 'ridgeway://{directory}/{name}'")
    connection.close()
    assert {path: file_system.cat(path) for path in file_system.find(directory)} == files
    assert count_objects(tmp_path) == len(files)


@pytest.mark.xfail(strict=True, raises=duckdb.Error, reason="`info` finds no open file")
def test_copy_with_a_file_size_stores_all_rows(connection, directory):
    url = f"ridgeway://{directory}/rows"
    connection.execute(f"COPY ({ROWS}) TO '{url}' (FORMAT csv, FILE_SIZE_BYTES 100000)")
    assert connection.sql(f"SELECT count(*) FROM '{url}/*.csv'").fetchall() == [(ROW_COUNT,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB compares whole seconds")
def test_query_reads_a_replacement_with_the_same_modification_second(connection, file_system,
                                                                     directory):
    paths = [f"{directory}/{value}.parquet" for value in range(2)]
    for value, path in enumerate(paths):
        connection.execute(f"COPY (SELECT {value} AS value) TO 'ridgeway://{path}'")
        # DuckDB caches no file with a recent modification time.
        file_system.client.update(path, mtime_ns=10**18 + value * 10**8)
    query = f"SELECT value FROM 'ridgeway://{paths[0]}'"
    connection.execute(query).fetchall()
    file_system.mv(paths[1], paths[0])
    assert connection.execute(query).fetchall() == [(1,)]
