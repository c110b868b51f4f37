/* Uses each function of the C interface: main CLIENT_CONFIG NEW_PATH. */
#include <assert.h>
#include <inttypes.h>
#include <ridgeway/c.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT_CODE(call, expected_code) ExpectCode(call, expected_code, __LINE__)

static void ExpectCode(ridgeway_error* error, int expected_code, int line) {
  if ((error ? error->code : 0) != expected_code) {
    fprintf(stderr, "line %d: %s\n", line, error ? error->message : "success");
    exit(1);
  }
  ridgeway_free_error(error);
}

static void TestDirectories(ridgeway_client* client) {
  const ridgeway_fields link = {.mask = RIDGEWAY_FIELD_LINK_TARGET, .link_target = "target"};
  EXPECT_CODE(ridgeway_mkdir(client, "/c/a", NULL, 0, NULL), RIDGEWAY_NOT_FOUND);
  EXPECT_CODE(ridgeway_mkdir(client, "/c/a", NULL, RIDGEWAY_PARENTS, NULL), 0);
  EXPECT_CODE(ridgeway_create(client, "/c/b", &link, 0, NULL), 0);
  EXPECT_CODE(ridgeway_create(client, "/c/c", NULL, 0, NULL), 0);

  ridgeway_page* pages[2];
  EXPECT_CODE(ridgeway_list_page(client, "/c", NULL, 0, 2, &pages[0]), 0);
  EXPECT_CODE(
      ridgeway_list_page(client, "/c", pages[0]->cursor, pages[0]->cursor_size, 2, &pages[1]), 0);
  assert(pages[0]->entry_count == 2 && pages[1]->entry_count == 1 && pages[1]->cursor_size == 0);
  for (int index = 0; index < 3; ++index) {
    const ridgeway_entry* entry = pages[index / 2]->entries[index % 2];
    assert(entry->is_directory == (strcmp(entry->name, "a") == 0));
    assert(strcmp(entry->name, "b") != 0 || strcmp(entry->fields.link_target, "target") == 0);
  }
  ridgeway_free_page(pages[0]);
  ridgeway_free_page(pages[1]);

  ridgeway_entry* entry;
  const uint64_t wrong_version = 1;
  EXPECT_CODE(ridgeway_rename(client, "/c/b", "/c/c", NULL, 0, &entry), RIDGEWAY_EXISTS);
  assert(entry == NULL);
  EXPECT_CODE(ridgeway_rename(client, "/c/b", "/c/c", NULL, RIDGEWAY_REPLACE, &entry), 0);
  assert(entry->fields.link_target == NULL);
  ridgeway_free_entry(entry);
  EXPECT_CODE(ridgeway_delete(client, "/c/c", &wrong_version, NULL), RIDGEWAY_VERSION_MISMATCH);
  EXPECT_CODE(ridgeway_delete(client, "/c/c", NULL, NULL), 0);
  EXPECT_CODE(ridgeway_rmdir(client, "/c"), RIDGEWAY_NOT_EMPTY);
  EXPECT_CODE(ridgeway_remove_tree(client, "/c", RIDGEWAY_PERMANENT), 0);
  EXPECT_CODE(ridgeway_lookup(client, "/c", NULL), RIDGEWAY_NOT_FOUND);
}

static void TestBadArguments(ridgeway_client* client) {
  const ridgeway_fields bad_fields[] = {{.mask = 1 << 20},
                                        {.mask = RIDGEWAY_FIELD_LOCATIONS, .location_count = 1},
                                        {.mask = RIDGEWAY_FIELD_LAYOUT, .layout = 257},
                                        {.mask = RIDGEWAY_FIELD_LINK_TARGET}};
  for (int index = 0; index < 4; ++index) {
    EXPECT_CODE(ridgeway_create(client, "/bad", &bad_fields[index], 0, NULL),
                RIDGEWAY_INVALID_ARGUMENT);
  }
  EXPECT_CODE(ridgeway_create(client, "/bad", NULL, RIDGEWAY_PARENTS, NULL),
              RIDGEWAY_INVALID_ARGUMENT);
  EXPECT_CODE(ridgeway_lookup(client, NULL, NULL), RIDGEWAY_INVALID_ARGUMENT);
  EXPECT_CODE(ridgeway_open("missing.toml", 0, NULL), RIDGEWAY_NOT_FOUND);
  EXPECT_CODE(ridgeway_lookup(client, "/bad", NULL), RIDGEWAY_NOT_FOUND);
}

int main(int argument_count, char** arguments) {
  assert(argument_count == 3);
  ridgeway_client* client;
  EXPECT_CODE(ridgeway_open(arguments[1], 60, &client), 0);
  TestDirectories(client);
  TestBadArguments(client);

  const ridgeway_location location = {17, 991};
  const ridgeway_user_attribute attribute = {"hash", "a\0b", 3};
  const ridgeway_fields fields = {
      .mask = RIDGEWAY_FIELD_LOCATIONS | RIDGEWAY_FIELD_MODE | RIDGEWAY_FIELD_USER_ATTRIBUTES,
      .mode = 0640,
      .locations = &location,
      .location_count = 1,
      .user_attributes = &attribute,
      .user_attribute_count = 1};
  ridgeway_entry* entry;
  EXPECT_CODE(ridgeway_create(client, arguments[2], &fields, 0, &entry), 0);
  const ridgeway_fields change = {.mask = RIDGEWAY_FIELD_SIZE | RIDGEWAY_FIELD_VERSION,
                                  .size = 5,
                                  .version = entry->fields.version};
  ridgeway_free_entry(entry);
  EXPECT_CODE(ridgeway_update(client, arguments[2], &change, NULL), 0);
  EXPECT_CODE(ridgeway_update(client, arguments[2], &change, NULL), RIDGEWAY_VERSION_MISMATCH);
  EXPECT_CODE(ridgeway_lookup(client, arguments[2], &entry), 0);
  ridgeway_close(client);

  const ridgeway_fields* stored = &entry->fields;
  assert(stored->mode == 0640 && !(stored->mask & RIDGEWAY_FIELD_UID));
  assert(stored->user_attribute_count == 1 && stored->user_attributes[0].value_size == 3);
  assert(memcmp(stored->user_attributes[0].value, "a\0b", 3) == 0);
  printf("%" PRIu32 ":%" PRIu64 "\n", stored->locations[0].server, stored->locations[0].object);
  ridgeway_free_entry(entry);
  return 0;
}
