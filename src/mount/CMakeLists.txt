# The file system's logic. Only the directory fuse uses libfuse.
ridgeway_add_library(mount ridgeway_client)
add_subdirectory(fuse)
