add_library(stop_after_send MODULE stop_after_send.cc)
# It is loaded before the runtime of a sanitizer.
target_compile_options(stop_after_send PRIVATE -fno-sanitize=all)
target_link_options(stop_after_send PRIVATE -fno-sanitize=all)
