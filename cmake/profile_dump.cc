// Linked into instrumented programs only. The node and the generator processes end with _Exit or
// _exit, which skip the exit handler that writes the profile. The linker's --wrap option redirects
// both calls here.

extern "C" {
void __gcov_dump();
[[noreturn]] void __real__exit(int exit_status);

[[noreturn]] void __wrap__exit(int exit_status) {
  __gcov_dump();
  __real__exit(exit_status);
}

[[noreturn]] void __wrap__Exit(int exit_status) { __wrap__exit(exit_status); }
}
