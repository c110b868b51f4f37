"""An import with only a write grant gives no file a location whose data would then be freed."""

import os
import subprocess

import pytest
import ridgeway

from local_cluster import get_program_path, run_program, wait_until
from test_garbage import create_files, drain_garbage


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=3)
    cluster.run("admin", "balancer", "off")
    cluster.run("garbage", "enable", "--delay", 0)
    return cluster


@pytest.fixture
def client(cluster):
    """/team/data has the files 0 to 9 with those objects. /other is on another shard."""
    with ridgeway.Client(cluster.config_path, timeout=60) as opened_client:
        create_files(opened_client, "/team/data", range(10))
        opened_client.mkdir("/other")
        cluster.run("admin", "migrate", "/other", "--to", 2)
        yield opened_client


@pytest.fixture
def config_path(cluster, tmp_path):
    return cluster.issue_config(tmp_path, "owner", "--read", "/public", "--write", "/team")


def format_input(objects):
    lines = [f"/team/data/{number},1,7:{number}\n" for number in objects]
    return "".join(["path,size,locations\n", *lines]).encode()


def import_objects(config_path, objects, *arguments, **options):
    return run_program("ridgeway", "--config", config_path, "--timeout", 60, "import", "-",
                       *arguments, stdin=format_input(objects), **options)


def has_file(client, number):
    return client.lookup_many([f"/team/data/{number}"])[0] is not None


def replace_data_with_clone(client):
    client.seal_tree("/team/data")
    client.clone_tree("/team/data", "/other/clone")
    client.unseal_tree("/team/data")
    client.remove_tree("/team/data", permanent=True)


def test_current_input_is_imported_and_suspends_nothing(cluster, client, config_path):
    client.delete("/team/data/9")
    for _ in range(2):
        import_objects(config_path, [*range(9), 100])
    assert has_file(client, 100) and not client.lookup("/team/data/100").is_shared
    assert drain_garbage(cluster, client) == [9]


@pytest.mark.parametrize("arguments", [[], ["--update", "--accept-freed-data"]])
def test_queued_location_is_refused(cluster, client, config_path, arguments):
    create_files(client, "/other/earlier", range(1000, 21_000))  # More than one page.
    client.remove_tree("/other/earlier", permanent=True)
    wait_until(lambda: not cluster.run_json("garbage", "status")["erasing_shards"], "reclamation")
    client.rename("/team/data/1", "/other/1")
    client.delete("/other/1")
    result = import_objects(config_path, [100, 1], *arguments, expected_status=1)
    assert "7:1 " in result.stderr and "admin role" in result.stderr
    assert not has_file(client, 1) and not has_file(client, 100)


def test_freed_location_needs_consent(cluster, client, config_path):
    client.delete("/team/data/1")
    assert drain_garbage(cluster, client) == [1]
    assert "--accept-freed-data" in import_objects(config_path, [1], expected_status=1).stderr
    assert not has_file(client, 1)
    import_objects(config_path, [1], "--accept-freed-data")
    assert has_file(client, 1)


def test_candidate_without_an_owner_is_refused(client, config_path):
    client.update("/team/data/1", shared=True)
    client.delete("/team/data/1")
    assert "7:1 " in import_objects(config_path, [1], expected_status=1).stderr


# The larger input has no filter, and its shard needs several pages.
@pytest.mark.parametrize("file_count", [10, 40_000])
def test_file_with_a_location_of_an_unreadable_clone_is_marked(cluster, client, config_path,
                                                               file_count):
    create_files(client, "/team/data/more", range(10, file_count))
    replace_data_with_clone(client)
    for _ in range(2):
        import_objects(config_path, range(file_count + 1))
    assert [path for path, entry in client.walk("/team/data") if not entry.is_shared] == [
        f"/team/data/{file_count}"]
    client.delete("/team/data/0")
    cluster.run("garbage", "sweep")
    assert drain_garbage(cluster, client) == []


def test_tree_that_is_still_being_erased_is_no_release_during_the_import(cluster, client,
                                                                         config_path):
    objects = range(200_000)
    create_files(client, "/team/data/more", objects[10:])
    replace_data_with_clone(client)
    import_objects(config_path, objects[::1000])


def test_location_of_a_clone_is_refused_while_the_queue_is_off(cluster, client, config_path):
    cluster.run("garbage", "disable")
    replace_data_with_clone(client)
    import_objects(config_path, [100])
    assert "only the admin role" in import_objects(config_path, [0], expected_status=1).stderr
    assert not has_file(client, 0)


@pytest.mark.parametrize("has_admin_role", [False, True])
@pytest.mark.parametrize("removed_path", ["/team/data", "/team/data/nested"])
def test_location_of_a_trashed_file_is_refused(cluster, client, config_path, has_admin_role,
                                               removed_path):
    config_path = cluster.config_path if has_admin_role else config_path
    client.mkdir("/team/data/nested")
    client.rename("/team/data/1", "/team/data/nested/1")
    client.remove_tree(removed_path)
    (tree,) = client.list_trash()
    assert f"trash restore {tree.id}" in import_objects(config_path, [1], expected_status=1).stderr
    assert not has_file(client, 1)
    import_objects(config_path, [100])


@pytest.mark.parametrize("has_admin_role", [False, True])
def test_file_that_was_renamed_before_its_removal_is_found(cluster, client, config_path,
                                                           has_admin_role):
    client.rename("/team/data", "/team/old")
    cluster.run("admin", "split", "/team/old", "--fragments", 3)
    client.remove_tree("/team/old")
    result = import_objects(cluster.config_path if has_admin_role else config_path, [1],
                            expected_status=1)
    assert '"/team/old/1" in the trash' in result.stderr


def test_trashed_ancestor_of_the_grant_is_searched(cluster, client, tmp_path):
    config_path = cluster.issue_config(tmp_path, "nested", "--write", "/team/data")
    client.remove_tree("/team")
    client.mkdir("/team")
    assert "in the trash" in import_objects(config_path, [1], expected_status=1).stderr
    import_objects(config_path, [100])


def test_line_with_a_trash_path_exempts_only_its_own_file(cluster, client):
    client.remove_tree("/team/data")
    path = f"{client.list_trash()[0].trash_path}/0"
    text = f"path,locations,version\n{path},8:0,{client.lookup(path).version}\n"
    for _ in range(2):
        cluster.run("import", "--update", "-", stdin=text.encode())
    result = cluster.run("import", "--update", "-", stdin=f"{text}/team/data/1,7:1,\n".encode(),
                         expected_status=1)
    assert '"/team/data/1" in the trash' in result.stderr


def test_file_that_was_trashed_outside_the_grants_frees_no_imported_location(cluster, client,
                                                                             config_path):
    client.rename("/team/data", "/other/old")
    client.remove_tree("/other/old")
    import_objects(config_path, [1])
    cluster.run("trash", "purge")
    assert drain_garbage(cluster, client, held_count=1) == [0, *range(2, 10)]


def delete_file_during_its_import(client, config_path, removes_tree=False, last_lines=b""):
    """Returns the exit status and the errors of the import.

    It reports each bad line to a pipe that is not read yet, which blocks it after its first check
    and before its last line.
    """
    input_path = config_path.with_name("input.csv")
    input_path.write_bytes(format_input([]) + b"relative,1,\n" * 20_000 + b"/team/data/1,1,7:1\n"
                           + last_lines)
    with subprocess.Popen([get_program_path("ridgeway"), "--config", config_path, "--timeout=60",
                           "import", input_path, "--keep-going"],
                          stderr=subprocess.PIPE) as process:
        assert os.read(process.stderr.fileno(), 1)
        if removes_tree:
            client.remove_tree("/team/data")
        else:
            client.delete("/team/data/1")
        errors = process.stderr.read().decode()
    return process.returncode, errors


def test_location_that_is_released_during_the_import_fails_it(cluster, client, config_path):
    exit_status, errors = delete_file_during_its_import(client, config_path)
    assert exit_status == 1
    assert '"/team/data/1" has the location 7:1, which another write has released' in errors
    import_objects(cluster.config_path, [1])
    assert drain_garbage(cluster, client) == []


def test_location_that_is_released_during_the_import_is_not_freed(cluster, client, config_path):
    delete_file_during_its_import(client, config_path)
    assert has_file(client, 1) and drain_garbage(cluster, client, held_count=1) == []


@pytest.mark.parametrize("has_admin_role", [False, True])
def test_location_that_is_trashed_during_the_import_fails_it(cluster, client, config_path, tmp_path,
                                                             has_admin_role):
    if has_admin_role:
        config_path = cluster.issue_config(tmp_path, "operator", "--role", "admin")
    _, errors = delete_file_during_its_import(client, config_path, removes_tree=True)
    assert '"/team/data/1" has the location 7:1, whose former file was moved to the trash' in errors
    for directory in ["/team/data", client.list_trash()[0].trash_path]:
        run_program("ridgeway", "--config", config_path, "update", f"{directory}/1", "--shared")
    cluster.run("trash", "purge")
    cluster.run("garbage", "sweep")
    assert drain_garbage(cluster, client) == [0, *range(2, 10)]


def test_import_that_stops_early_reports_a_location_that_was_trashed(client, config_path):
    exit_status, errors = delete_file_during_its_import(
        client, config_path, removes_tree=True, last_lines=b"size,path\n")
    assert exit_status == 1 and "the header differs from the first one" in errors
    assert has_file(client, 1)
    assert '"/team/data/1" has the location 7:1, whose former file was moved to the trash' in errors


def test_killed_import_keeps_a_location_that_was_trashed(cluster, client, config_path):
    input_path = config_path.with_name("input.csv")
    bad_lines = b"relative,1,\n" * 20_000
    input_path.write_bytes(format_input([]) + bad_lines + b"/team/data/1,1,7:1\n"
                           + b"".join(b"/team/new/%d,1,\n" % number for number in range(100_000))
                           + bad_lines)
    with subprocess.Popen(
            [get_program_path("ridgeway"), "--config", config_path, "--timeout=60", "import",
             input_path, "--keep-going"], stderr=subprocess.PIPE) as process:
        try:
            assert process.stderr.readline()
            client.remove_tree("/team/data")
            # The errors of the last lines stay unread, so the import cannot end.
            for _ in range(20_000 - 1):
                assert process.stderr.readline()
            wait_until(lambda: has_file(client, 1), "the import creates the file again")
        finally:
            process.kill()
    cluster.run("trash", "purge")
    assert 1 not in drain_garbage(cluster, client, held_count=1)


def test_trashed_ancestor_of_a_second_grant_is_searched(cluster, client, tmp_path):
    client.mkdir("/other/mine")
    config_path = cluster.issue_config(tmp_path, "two", "--write", "/team/data",
                                       "--write", "/other/mine")
    client.rename("/team/data/1", "/other/mine/1")
    client.remove_tree("/other")
    result = import_objects(config_path, [1], expected_status=1)
    assert "7:1" in result.stderr and not has_file(client, 1)


def test_reader_cannot_read_the_queue_and_writer_cannot_change_it(cluster, client, config_path,
                                                                  tmp_path):
    client.delete("/team/data/1")
    reader_path = cluster.issue_config(tmp_path, "reader", "--read", "/")
    for path, arguments in [(reader_path, ["status"]), (config_path, ["status"]),
                            (config_path, ["disable"]), (config_path, ["enable"]),
                            (config_path, ["sweep"])]:
        result = run_program("ridgeway", "--config", path, "garbage", *arguments,
                             expected_status=1)
        assert "admin role" in result.stderr
    with pytest.raises(PermissionError):
        ridgeway.Client(config_path).read_garbage()


def test_location_that_an_update_has_moved_is_accepted(cluster, client, config_path):
    def import_rows(rows, *arguments):
        run_program("ridgeway", "--config", config_path, "--timeout", 60, "import", "-", *arguments,
                    stdin=b"path,locations\n" + rows)

    first_move = b"/team/data/0,7:100\n/team/b,7:0\n"
    import_rows(first_move, "--update")
    import_rows(b"/team/b,7:0\n")
    import_rows(b"/team/b,7:101\n/team/c,7:0\n", "--update")
    assert client.lookup("/team/c").locations == [(7, 0)]
    assert drain_garbage(cluster, client) == []
