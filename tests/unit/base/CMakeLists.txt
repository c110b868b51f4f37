ridgeway_add_test(base ridgeway_base)
