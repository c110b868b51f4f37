add_library(shifted_clock MODULE shifted_clock.cc)
# It runs before the runtime of a sanitizer is initialized.
target_compile_options(shifted_clock PRIVATE -fno-sanitize=all)
target_link_options(shifted_clock PRIVATE -fno-sanitize=all)
