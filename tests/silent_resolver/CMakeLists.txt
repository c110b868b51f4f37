add_library(silent_resolver MODULE silent_resolver.cc)
# It is loaded before the runtime of a sanitizer.
target_compile_options(silent_resolver PRIVATE -fno-sanitize=all)
target_link_options(silent_resolver PRIVATE -fno-sanitize=all)
