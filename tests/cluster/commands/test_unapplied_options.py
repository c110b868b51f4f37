"""Options for new nodes change no existing node, and the command fails if they have no effect."""

NOTE = "1 existing nodes keep their node.toml"
SHARED_OPTIONS = (["--pin"], ["--replicas", 5], ["--memory-limit-mib", 512])
HOST_OPTIONS = (["--failure-domain", "rack-2"], ["--seed", "127.0.0.1:9"], ["--base-port", 9],
                ["--listen-host", "127.0.0.2"], ["--advertise-host", "127.0.0.2"],
                ["--metrics-host", "127.0.0.2"], ["--credentials", "other.pem"])


def test_options_without_an_effect_fail_the_command(create_cluster):
    cluster = create_cluster(node_count=1)
    for command, options in ((["cluster", "start"], SHARED_OPTIONS),
                             (["host", "configure"], SHARED_OPTIONS + HOST_OPTIONS),
                             (["host", "start"], SHARED_OPTIONS)):
        arguments = [*command, "--directory", cluster.directory]
        assert NOTE not in cluster.run(*arguments).stderr
        for option in options:
            result = cluster.run(*arguments, *option, expected_status=None)
            assert result.returncode != 0
            assert f"{option[0]} had no effect" in result.stderr


def test_repeated_options_succeed(create_cluster):
    cluster = create_cluster(node_count=1)
    result = cluster.run(
        "host", "configure", "--directory", cluster.directory, "--replicas", 3,
        "--failure-domain", "local-1", "--seed", f"127.0.0.1:{cluster.base_port}",
        "--base-port", cluster.base_port, "--listen-host", "127.0.0.1",
        "--advertise-host", "127.0.0.1", "--metrics-host", "127.0.0.1",
        "--credentials", cluster.directory / "credentials" / "node.pem")
    assert result.stderr == ""


def test_option_that_a_new_node_takes_succeeds_with_a_note(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.node_count = 2
    for _ in range(2):
        result = cluster.run("cluster", "start", "--directory", cluster.directory,
                             "--nodes", cluster.node_count, "--memory-limit-mib", 512)
        assert NOTE in result.stderr


def test_nodes_start_despite_an_option_without_an_effect(create_cluster):
    cluster = create_cluster(node_count=1)
    for group in ("cluster", "host"):
        cluster.stop_nodes(1)
        result = cluster.run(group, "start", "--directory", cluster.directory, "--pin",
                             expected_status=None)
        assert result.returncode != 0
        cluster.run("status", "--wait")
