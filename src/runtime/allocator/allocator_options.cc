#include <jemalloc/jemalloc.h>

// Freed memory returns to the kernel within 2 s, from a background thread, because the memory limit
// counts resident pages. Huge pages (MALLOC_CONF=thp:always) are off: they cost 15 to 30 MB for
// each node and saved no CPU on `peak`. See journal/design/roofline.md.
// The event loop of a node has a fourth arena.
[[gnu::weak]] const char* malloc_conf = "narenas:3,background_thread:true,dirty_decay_ms:2000";
