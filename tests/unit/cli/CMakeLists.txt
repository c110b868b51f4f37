ridgeway_add_test(cli ridgeway_cli)
