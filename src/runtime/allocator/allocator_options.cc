#include <jemalloc/jemalloc.h>

// Freed memory returns to the kernel within 2 s, from a background thread, because the memory limit
// counts resident pages. Huge pages (MALLOC_CONF=thp:always) are off: they cost 15 to 30 MB for
// each node and saved no CPU on `peak`. See journal/design/roofline.md.
[[gnu::weak]] const char* malloc_conf = "narenas:4,background_thread:true,dirty_decay_ms:2000";
