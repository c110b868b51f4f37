/* The C interface of the client library, for C11 and for the bindings of other languages.
 * async_client.h describes the operations.
 *
 * Each operation blocks, and returns null or an error. It sets its output parameter to a result
 * that the caller must free, or to null. Pass null for a result that you do not need.
 * A client is thread-safe. A forked child must neither use nor close its parent's client.
 * The library allocates all results, and a later release may add members at their ends. */
#pragma once

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming) */

enum {
  RIDGEWAY_NOT_FOUND = 1,
  RIDGEWAY_EXISTS = 2,
  RIDGEWAY_NOT_DIRECTORY = 3,
  RIDGEWAY_IS_DIRECTORY = 4,
  RIDGEWAY_NOT_EMPTY = 5,
  RIDGEWAY_INVALID_ARGUMENT = 6,
  RIDGEWAY_NAME_TOO_LONG = 7,
  RIDGEWAY_PERMISSION_DENIED = 8,
  RIDGEWAY_NO_SPACE = 9,
  RIDGEWAY_VERSION_MISMATCH = 10,
  RIDGEWAY_UNAVAILABLE = 11,     /* The operation was certainly not applied. */
  RIDGEWAY_OUTCOME_UNKNOWN = 12, /* A write may have been applied, or may still be. */
  RIDGEWAY_IO_ERROR = 13,
  RIDGEWAY_CORRUPTION = 14,
  RIDGEWAY_QUOTA_EXCEEDED = 15,
  RIDGEWAY_READ_ONLY = 16,
  RIDGEWAY_LINK_LOOP = 17
};

/* The bits of ridgeway_fields.mask. */
enum {
  RIDGEWAY_FIELD_SIZE = 1 << 0,
  RIDGEWAY_FIELD_MTIME = 1 << 1,
  RIDGEWAY_FIELD_VERSION = 1 << 2,
  RIDGEWAY_FIELD_LOCATIONS = 1 << 3,
  RIDGEWAY_FIELD_MODE = 1 << 4,
  RIDGEWAY_FIELD_UID = 1 << 5,
  RIDGEWAY_FIELD_GID = 1 << 6,
  RIDGEWAY_FIELD_LINK_TARGET = 1 << 7,
  RIDGEWAY_FIELD_LAYOUT = 1 << 8,
  RIDGEWAY_FIELD_USER_ATTRIBUTES = 1 << 9
};

/* The bits of the parameters `flags`. */
enum {
  RIDGEWAY_REPLACE = 1 << 0,  /* ridgeway_create and ridgeway_rename */
  RIDGEWAY_PARENTS = 1 << 1,  /* ridgeway_mkdir */
  RIDGEWAY_EXIST_OK = 1 << 2, /* ridgeway_mkdir */
  RIDGEWAY_PERMANENT = 1 << 3 /* ridgeway_remove_tree */
};

enum { RIDGEWAY_COPIES = 1, RIDGEWAY_CONCATENATION = 2, RIDGEWAY_STRIPES = 3 };

typedef struct ridgeway_client ridgeway_client;

typedef struct ridgeway_error {
  int32_t code;
  const char* message;
} ridgeway_error;

typedef struct ridgeway_location {
  uint32_t server;
  uint64_t object;
} ridgeway_location;

typedef struct ridgeway_user_attribute {
  const char* name;
  const char* value;
  size_t value_size;
} ridgeway_user_attribute;

/* The members that an entry has, or that a write sets: those with a bit in `mask`. */
typedef struct ridgeway_fields {
  uint32_t mask;
  uint32_t mode;
  uint32_t uid;
  uint32_t gid;
  uint64_t size;
  int64_t mtime_ns;
  uint64_t version; /* For a write, the version that the existing file must have. */
  const ridgeway_location* locations;
  size_t location_count;
  const char* link_target;
  uint32_t layout;
  uint64_t stripe_bytes;
  const ridgeway_user_attribute* user_attributes;
  size_t user_attribute_count;
} ridgeway_fields;

typedef struct ridgeway_entry {
  uint64_t id;
  const char* name; /* Empty except in a page. */
  uint8_t is_directory;
  uint8_t is_shared; /* Another file may have the same locations, so do not free them. */
  ridgeway_fields fields;
} ridgeway_entry;

typedef struct ridgeway_page {
  const ridgeway_entry* const* entries;
  size_t entry_count;
  const char* cursor; /* For the next page. `cursor_size` is 0 in the last page. */
  size_t cursor_size;
} ridgeway_page;

/* A `timeout_s` of 0 keeps that of the configuration file. */
ridgeway_error* ridgeway_open(const char* config_path, double timeout_s, ridgeway_client** client);

ridgeway_error* ridgeway_lookup(ridgeway_client* client, const char* path, ridgeway_entry** entry);

/* The first page needs a `cursor_size` of 0. */
ridgeway_error* ridgeway_list_page(ridgeway_client* client, const char* path, const char* cursor,
                                   size_t cursor_size, size_t limit, ridgeway_page** page);

/* `fields` may be null. A field or flag that the operation cannot apply is an error. */
ridgeway_error* ridgeway_create(ridgeway_client* client, const char* path,
                                const ridgeway_fields* fields, uint32_t flags,
                                ridgeway_entry** entry);
ridgeway_error* ridgeway_mkdir(ridgeway_client* client, const char* path,
                               const ridgeway_fields* fields, uint32_t flags,
                               ridgeway_entry** entry);
ridgeway_error* ridgeway_update(ridgeway_client* client, const char* path,
                                const ridgeway_fields* fields, ridgeway_entry** entry);

/* `if_version` may be null. `replaced` gets null if the destination did not exist. */
ridgeway_error* ridgeway_rename(ridgeway_client* client, const char* source,
                                const char* destination, const uint64_t* if_version, uint32_t flags,
                                ridgeway_entry** replaced);
ridgeway_error* ridgeway_delete(ridgeway_client* client, const char* path,
                                const uint64_t* if_version, ridgeway_entry** deleted);
ridgeway_error* ridgeway_rmdir(ridgeway_client* client, const char* path);
ridgeway_error* ridgeway_remove_tree(ridgeway_client* client, const char* path, uint32_t flags);

/* Each accepts null. The entries of a page are freed with it. */
void ridgeway_close(ridgeway_client* client);
void ridgeway_free_error(ridgeway_error* error);
void ridgeway_free_entry(ridgeway_entry* entry);
void ridgeway_free_page(ridgeway_page* page);

/* NOLINTEND(readability-identifier-naming) */

#ifdef __cplusplus
}
#endif
