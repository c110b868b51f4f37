#include <jemalloc/jemalloc.h>

// Huge pages, because per-client state is touched at random and a TLB miss is expensive in a
// virtual machine. Freed memory returns to the kernel within 2 s, from a background thread, because
// the memory limit counts resident pages. See journal/roofline.md.
const char* malloc_conf = "thp:always,narenas:4,background_thread:true,dirty_decay_ms:2000";
