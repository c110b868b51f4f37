"""Attributes, links, listings and seals on the command line, in imports and in backups."""

import json
import os

import pytest
import ridgeway


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path) as opened_client:
        yield opened_client


def create_tree(client, root):
    client.mkdir(f"{root}/v1", parents=True, mode=0o750, uid=1, user_attributes={"a": b"1"})
    client.create(f"{root}/v1/file", 5, [(1, 1), (2, 2)], layout=ridgeway.Layout("stripes", 4),
                  mode=0o4755, gid=2, user_attributes={'\udcff"\\': bytes(range(256)), "e": b""})
    client.create(f"{root}/v1/plain")
    client.create_symlink(f"{root}/latest", os.fsdecode(b"v1/\xff/.."))


def export_relative(cluster, root):
    return {path[len(root):]: line | {"path": None}
            for path, line in cluster.export_entries(root).items()}


def test_commands_publish_a_version(cluster, directory):
    cluster.run("mkdir", f"{directory}/v2", "--mode", "750", "--uid", 7)
    cluster.run("create", f"{directory}/v2/file", "--layout", "stripes:4096", "--mode", "0644",
                "--user-attribute", "a=b=c", "--user-attribute", "d=")
    cluster.run("ln", "-s", "v1", f"{directory}/latest")
    seal_id = cluster.run_json("seal", "set", f"{directory}/v2")["seal_id"]
    version = cluster.run_json("lookup", f"{directory}/latest")["version"]
    for expected_status in (0, 1):
        cluster.run("update", f"{directory}/latest", "--link-target", "v2", "--if-version", version,
                    expected_status=expected_status)
    path = cluster.run("resolve", f"{directory}/latest/file").stdout.strip()
    assert cluster.run_json("lookup", path).items() >= {
        "path": f"{directory}/v2/file", "mode": 0o644, "layout": "stripes", "stripe_bytes": 4096,
        "user_attributes": {"a": "b=c", "d": ""}}.items()
    assert "mode:      0750\nuid:       7\nseal:" in cluster.run("lookup", f"{directory}/v2").stdout
    assert "latest -> v2\n" in cluster.run("ls", "-l", directory).stdout
    assert cluster.run("find", directory, "--type", "l").stdout == f"{directory}/latest\n"
    assert cluster.run("seal", "get", path).stdout == f"{seal_id}\n"
    assert "read_only" in cluster.run("rm", path, expected_status=1).stderr
    cluster.run("seal", "clear", f"{directory}/v2")
    assert cluster.run_json("seal", "get", path)["seal_id"] is None
    assert "user_attributes" not in cluster.run_json("update", path, "--user-attribute", "")


@pytest.mark.parametrize("arguments, expected_status", [
    (["create", "/f", "--mode", "999"], 2), (["create", "/f", "--user-attribute", "a"], 2),
    (["create", "/f", "--layout", "stripes"], 1), (["create", "/f", "--if-version", 1], 1),
    (["ln", "a", "/f"], 1), (["ls", "--part", "2/2"], 2), (["ls", "--cursor", ""], 2),
    (["ls", "--cursor", "00ff"], 1), (["ls", "--cursor", "start", "--sort"], 1)])
def test_invalid_argument_is_refused(cluster, client, arguments, expected_status):
    cluster.run(*arguments, expected_status=expected_status)
    assert client.lookup_many(["/f"]) == [None]


def test_ls_divides_sorts_and_resumes(cluster, client, directory):
    names = [f"{prefix}{index}" for prefix in "ab" for index in range(10)]
    client.create_many(f"{directory}/{name}" for name in names)
    assert cluster.run("ls", directory, "--sort", "--prefix", "b").stdout.split() == names[10:]
    assert sorted(name for index in range(3) for name in cluster.run(
        "ls", directory, "--part", f"{index}/3").stdout.split()) == names
    first_page = cluster.run("ls", directory, "--cursor", "start", "--limit", 15)
    last_page = cluster.run_json("ls", directory, "--cursor", first_page.stderr.split()[-1])
    assert last_page["cursor"] is None
    last_names = [item["name"] for item in last_page["entries"]]
    assert sorted(first_page.stdout.split() + last_names) == names


@pytest.mark.parametrize("line_step", [1, -1])
def test_import_restores_an_export_in_any_order(cluster, client, directory, line_step):
    create_tree(client, f"{directory}/source")
    text = cluster.run("export", f"{directory}/source").stdout.replace("/source/", "/copy/")
    # Separate runs, so that a directory may exist before its line.
    for line in text.splitlines(keepends=True)[::line_step]:
        cluster.run("import", "-", stdin=line.encode())
    assert export_relative(cluster, f"{directory}/copy") == export_relative(cluster,
                                                                            f"{directory}/source")
    assert bytes(range(256)) in client.lookup(f"{directory}/copy/v1/file").user_attributes.values()
    assert cluster.run("import", "-", stdin=text.encode()).stderr.count("3 existing files") == 1
    for line in ({"path": f"{directory}/copy/latest", "link_target": "other"},
                 {"path": f"{directory}/copy/latest"},
                 {"path": f"{directory}/copy/v1/plain", "mode": 0o600}):
        assert "already exists" in cluster.run("import", "-", stdin=json.dumps(line).encode(),
                                               expected_status=1).stderr


@pytest.mark.parametrize("text, expected", [
    ('{"path": "/a", "mode": 420}', {"mode": 0o644}),
    ('{"path": "/a", "mode": "644"}', {"mode": 0o644}),
    ('{"path": "/a", "mode": 33188}', {"mode": 0o644}),
    ('{"path": "/a", "type": "l", "size": 1, "link_target": "b"}', {"size": 0, "link_target": "b"}),
    ('Path;Mode;Link Target;User Attributes\n/a;0644;;"{""k"": ""v""}"\n',
     {"mode": 0o644, "user_attributes": {"k": "v"}}),
    ("path,mode\n/a,644\n", "may be octal or decimal"),
    ('{"path": "/a", "type": "symlink"}', "needs a link_target"),
    ('{"path": "/a", "link_target": "b", "locations": [[1, 1]]}', "cannot have locations"),
    ('{"path": "/a/", "layout": "copies"}', "a directory cannot have"),
    ('{"path": "/a", "stripe_bytes": 4}', "needs the layout"),
    ('{"path": "/a", "user_attributes": {"k": 1}}', "is not a string"),
    ('{"path": "/a", "user_attributes": {"k": "", "k": ""}}', "given twice"),
    ('{"path": "/a", "user_attributes": {"k": "%s"}}' % ("x" * 1024), "the limit is 1024")])
def test_import_parses_attributes(cluster, text, expected):
    is_error = isinstance(expected, str)
    result = cluster.run("import", "-", "--dry-run", stdin=text.encode(),
                         expected_status=int(is_error))
    assert (expected in result.stderr if is_error
            else expected.items() <= json.loads(result.stdout).items())


def test_restore_brings_back_attributes_and_seals(create_cluster, tmp_path):
    source, destination = create_cluster(), create_cluster(node_count=1)
    client = ridgeway.Client(source.config_path)
    create_tree(client, "/data")
    source.run("admin", "split", "/data/v1", "--fragments", 2)
    seal_id = client.seal_tree("/data/v1")
    source.run("backup", tmp_path / "backup")
    for arguments in ([], ["--merge"]):
        destination.run("restore", tmp_path / "backup", *arguments)
    assert destination.export_entries() == source.export_entries()
    assert ridgeway.Client(destination.config_path).get_seal("/data/v1") not in (None, seal_id)
