"""The objects of a file with several locations are copies or parts, and are never mixed up."""

import errno

import fsspec
import pytest

import ridgeway.fsspec
from ridgeway.object_store import FsspecObjectStore

CONTENTS = b"0123456789"


@pytest.mark.parametrize("layout, objects, is_readable", [
    (None, [CONTENTS, None, b"01"], True),
    (None, [b"", CONTENTS], True),
    (None, [b"0123", b"4567", b"89__"], True),
    (None, [b"0123", CONTENTS, CONTENTS], False),
    (None, [b"____", CONTENTS], False),
    (None, [b"01234", b"01234"], False),
    (None, [b"0123", b"012345", None], False),
    (None, [None, CONTENTS], False),
    ("copies", [None, b"0123", CONTENTS], True),
    ("copies", [b"01234", b"01234", None], False),
    ("concatenation", [b"0123", b"456789____"], True),
    ("concatenation", [None, CONTENTS], False)])
def test_read_gives_the_contents_or_an_error(cluster, directory, tmp_path, layout, objects,
                                             is_readable):
    for index, data in enumerate(objects):
        if data is not None:
            (tmp_path / str(index)).write_bytes(data)
    store = FsspecObjectStore(f"{tmp_path}/{{object}}", layout=layout)
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path, object_store=store,
                                    skip_instance_cache=True)
    path = f"{directory}/file"
    file_system.client.create(path, len(CONTENTS),
                              [ridgeway.Location(1, index) for index in range(len(objects))])
    for start in (0, 6):
        if is_readable:
            assert file_system.cat_file(path, start) == CONTENTS[start:]
        else:
            with pytest.raises(OSError) as caught:
                file_system.cat_file(path, start)
            assert caught.value.errno == errno.EIO


def test_unknown_layout_is_refused(tmp_path):
    with pytest.raises(ValueError, match="layout must be"):
        FsspecObjectStore(tmp_path, layout="stripes")


@pytest.mark.parametrize("layout", [None, "concatenation"])
@pytest.mark.parametrize("objects", [[b"012", b"4567", b"89"], [b"0123", b"456", b"89"],
                                     [b"", b"4567", b"89"]])
def test_short_part_shifts_no_bytes(cluster, directory, tmp_path, layout, objects):
    for index, data in enumerate(objects):
        (tmp_path / str(index)).write_bytes(data)
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                    object_store=FsspecObjectStore(f"{tmp_path}/{{object}}"))
    path = f"{directory}/file"
    file_system.client.create(path, len(CONTENTS), [(1, 0), (1, 1), (1, 2)], layout=layout)
    assert file_system.cat_file(path, 0, len(objects[0])) == objects[0]
    for start in range(len(objects[0]), len(CONTENTS)):
        with pytest.raises(OSError) as caught:
            file_system.cat_file(path, start, start + 1)
        assert caught.value.errno == errno.EIO
