"""Options for new nodes change no existing node, and the command says so."""

NOTE = "1 existing nodes keep their node.toml"


def test_options_for_new_nodes_are_reported_as_unapplied(create_cluster):
    cluster = create_cluster(node_count=1)
    for command in (["cluster", "start"], ["host", "configure"]):
        arguments = [*command, "--directory", cluster.directory]
        assert NOTE not in cluster.run(*arguments).stderr
        for option in (["--pin"], ["--replicas", 5], ["--memory-limit-mib", 512]):
            assert NOTE in cluster.run(*arguments, *option).stderr
    assert NOTE in cluster.run(*arguments, "--failure-domain", "rack-2").stderr
