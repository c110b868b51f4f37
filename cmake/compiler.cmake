set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  # Without the sloppiness, ccache caches no compilation that uses a precompiled header. Without the
  # inode cache, it hashes that header's 170 MB for each source file.
  set(CMAKE_CXX_COMPILER_LAUNCHER
    env CCACHE_SLOPPINESS=pch_defines,time_macros CCACHE_INODECACHE=1 ${CCACHE_PROGRAM})
endif()

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports -Wrestrict for correct std::string concatenation (GCC bug 105329).
  add_compile_options(-Wno-restrict)
  # ccache needs this to see a precompiled header in the preprocessor's output.
  add_compile_options(-fpch-preprocess)
  # GCC collects garbage only above this heap size in KiB, which most source files never reach.
  add_compile_options(--param=ggc-min-heapsize=600000)
endif()
if(RIDGEWAY_SANITIZE)
  add_compile_options(-O1 -fsanitize=${RIDGEWAY_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${RIDGEWAY_SANITIZE})
endif()
if(RIDGEWAY_INJECT_BUGS)
  add_compile_definitions(RIDGEWAY_INJECT_BUGS)
endif()

# The two stages of scripts/optimize.
if(RIDGEWAY_PROFILE STREQUAL "generate")
  add_library(ridgeway_profile_dump OBJECT cmake/profile_dump.cc)
  link_libraries($<BUILD_INTERFACE:ridgeway_profile_dump>)
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate LINKER:--wrap=_exit,--wrap=_Exit)
elseif(RIDGEWAY_PROFILE STREQUAL "use")
  # Threads race on the counters, which needs the correction. Without partial training, functions
  # that the training did not call would be optimized for size.
  set(profile_options -fprofile-use -fprofile-correction -fprofile-partial-training)
  add_compile_options(${profile_options} -Wno-missing-profile)
  add_link_options(${profile_options})
endif()
