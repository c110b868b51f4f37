#include <deque>
#include <memory>

#include "base/check.h"
#include "base/errors.h"
#include "base/time.h"
#include "ridgeway/c.h"
#include "ridgeway/client.h"

struct ridgeway_client {  // NOLINT(readability-identifier-naming)
  std::unique_ptr<ridgeway::Client> client;
};

namespace ridgeway {
namespace {

static_assert(RIDGEWAY_NOT_FOUND == static_cast<int>(ErrorCode::kNotFound) &&
              RIDGEWAY_LINK_LOOP == static_cast<int>(ErrorCode::kLinkLoop) &&
              RIDGEWAY_STRIPES == static_cast<int>(LayoutKind::kStripes));

constexpr double kMaxTimeoutS = 86'400;
constexpr uint32_t kAllFields = 2 * RIDGEWAY_FIELD_USER_ATTRIBUTES - 1;
constexpr uint32_t kFileFields = RIDGEWAY_FIELD_SIZE | RIDGEWAY_FIELD_LOCATIONS;

// Each of these owns the memory to which its C structure points, and so never moves.

struct OwnedError : ridgeway_error {
  explicit OwnedError(const Status& status) : text(status.ToString()) {
    code = static_cast<int32_t>(status.code());
    message = text.c_str();
  }

  const std::string text;
};

class OwnedEntry : public ridgeway_entry {
 public:
  explicit OwnedEntry(const Entry& entry, std::string base_name = {})
      : ridgeway_entry{.id = entry.id,
                       .is_directory = entry.is_directory(),
                       .is_shared = entry.is_shared()},
        name_(std::move(base_name)),
        attributes_(entry.GetAttributes()) {
    name = name_.c_str();
    for (const auto& [server, object] : entry.locations) locations_.push_back({server, object});
    fields = {.mask = kFileFields | RIDGEWAY_FIELD_MTIME | RIDGEWAY_FIELD_VERSION,
              .size = entry.size,
              .mtime_ns = entry.mtime_ns,
              .version = entry.version,
              .locations = locations_.data(),
              .location_count = locations_.size()};
    if (Mark(attributes_.mode, RIDGEWAY_FIELD_MODE)) fields.mode = *attributes_.mode;
    if (Mark(attributes_.uid, RIDGEWAY_FIELD_UID)) fields.uid = *attributes_.uid;
    if (Mark(attributes_.gid, RIDGEWAY_FIELD_GID)) fields.gid = *attributes_.gid;
    if (Mark(attributes_.link_target, RIDGEWAY_FIELD_LINK_TARGET)) {
      fields.link_target = attributes_.link_target->c_str();
    }
    if (Mark(attributes_.layout, RIDGEWAY_FIELD_LAYOUT)) {
      fields.layout = static_cast<uint32_t>(attributes_.layout->kind);
      fields.stripe_bytes = attributes_.layout->stripe_bytes;
    }
    if (Mark(attributes_.user_attributes, RIDGEWAY_FIELD_USER_ATTRIBUTES)) {
      for (const auto& [key, value] : *attributes_.user_attributes) {
        user_attributes_.push_back({key.c_str(), value.c_str(), value.size()});
      }
      fields.user_attributes = user_attributes_.data();
      fields.user_attribute_count = user_attributes_.size();
    }
  }

 private:
  template <typename T>
  bool Mark(const std::optional<T>& value, uint32_t bit) {
    if (value) fields.mask |= bit;
    return value.has_value();
  }

  const std::string name_;
  const Attributes attributes_;
  std::vector<ridgeway_location> locations_;
  std::vector<ridgeway_user_attribute> user_attributes_;
};

class OwnedPage : public ridgeway_page {
 public:
  explicit OwnedPage(const DirectoryPage& page) : ridgeway_page{}, cursor_(page.cursor) {
    for (const auto& [name, entry] : page.entries) {
      pointers_.push_back(&entries_.emplace_back(entry, name));
    }
    entries = pointers_.data();
    entry_count = pointers_.size();
    cursor = cursor_.c_str();
    cursor_size = cursor_.size();
  }

 private:
  const std::string cursor_;
  std::deque<OwnedEntry> entries_;
  std::vector<const ridgeway_entry*> pointers_;
};

ridgeway_error* ToError(const Status& status) {
  return status.ok() ? nullptr : new OwnedError(status);
}

ridgeway_entry* Export(const Entry& entry) { return new OwnedEntry(entry); }
ridgeway_entry* Export(const std::optional<Entry>& entry) {
  return entry ? Export(*entry) : nullptr;
}
ridgeway_page* Export(const DirectoryPage& page) { return new OwnedPage(page); }
ridgeway_client* Export(std::unique_ptr<Client>& client) {
  return new ridgeway_client{std::move(client)};
}

template <typename T, typename Output>
ridgeway_error* Deliver(Result<T> result, Output** output) {
  if (output != nullptr) *output = result.ok() ? Export(*result) : nullptr;
  return ToError(result.status());
}

Status CheckPointer(const void* pointer, std::string_view name, size_t item_count = 1) {
  return pointer != nullptr || item_count == 0 ? Status() : MakeArgumentError("{} is null", name);
}

Status CheckCall(const ridgeway_client* client, const char* path, uint32_t flags = 0,
                 uint32_t allowed_flags = 0) {
  RIDGEWAY_RETURN_IF_ERROR(CheckPointer(client, "client"));
  RIDGEWAY_RETURN_IF_ERROR(CheckPointer(path, "path"));
  if ((flags & ~allowed_flags) == 0) return {};
  return MakeArgumentError("the flags {:#x} do not apply", flags & ~allowed_flags);
}

Result<UserAttributes> ImportUserAttributes(const ridgeway_fields& fields) {
  RIDGEWAY_RETURN_IF_ERROR(
      CheckPointer(fields.user_attributes, "user_attributes", fields.user_attribute_count));
  UserAttributes attributes;
  for (size_t index = 0; index < fields.user_attribute_count; ++index) {
    const auto& [name, value, value_size] = fields.user_attributes[index];
    RIDGEWAY_RETURN_IF_ERROR(CheckPointer(name, "the name of a user attribute"));
    RIDGEWAY_RETURN_IF_ERROR(CheckPointer(value, "the value of a user attribute", value_size));
    if (!attributes.emplace(name, std::string_view(value, value_size)).second) {
      return MakeArgumentError("the user attribute {} is repeated", QuoteExcerpt(name));
    }
  }
  return attributes;
}

Result<UpdateOptions> ImportFields(const ridgeway_fields* fields, uint32_t allowed_mask) {
  UpdateOptions options;
  if (fields == nullptr) return options;
  const uint32_t mask = fields->mask;
  if ((mask & ~allowed_mask) != 0) {
    return MakeArgumentError("the fields {:#x} do not apply", mask & ~allowed_mask);
  }
  Attributes& attributes = options.attributes;
  if (mask & RIDGEWAY_FIELD_SIZE) options.size = fields->size;
  if (mask & RIDGEWAY_FIELD_MTIME) options.mtime_ns = fields->mtime_ns;
  if (mask & RIDGEWAY_FIELD_VERSION) options.if_version = fields->version;
  if (mask & RIDGEWAY_FIELD_MODE) attributes.mode = fields->mode;
  if (mask & RIDGEWAY_FIELD_UID) attributes.uid = fields->uid;
  if (mask & RIDGEWAY_FIELD_GID) attributes.gid = fields->gid;
  if (mask & RIDGEWAY_FIELD_LOCATIONS) {
    RIDGEWAY_RETURN_IF_ERROR(CheckPointer(fields->locations, "locations", fields->location_count));
    options.locations.emplace();
    for (size_t index = 0; index < fields->location_count; ++index) {
      options.locations->push_back(
          {fields->locations[index].server, fields->locations[index].object});
    }
  }
  if (mask & RIDGEWAY_FIELD_LINK_TARGET) {
    RIDGEWAY_RETURN_IF_ERROR(CheckPointer(fields->link_target, "link_target"));
    attributes.link_target = fields->link_target;
  }
  if (mask & RIDGEWAY_FIELD_LAYOUT) {
    if (fields->layout < RIDGEWAY_COPIES || fields->layout > RIDGEWAY_STRIPES) {
      return MakeArgumentError("the layout {} is unknown", fields->layout);
    }
    attributes.layout = {static_cast<LayoutKind>(fields->layout), fields->stripe_bytes};
  }
  if (mask & RIDGEWAY_FIELD_USER_ATTRIBUTES) {
    RIDGEWAY_ASSIGN_OR_RETURN(user_attributes, ImportUserAttributes(*fields));
    attributes.user_attributes = std::move(user_attributes);
  }
  return options;
}

std::optional<uint64_t> ImportVersion(const uint64_t* version) {
  return version != nullptr ? std::optional(*version) : std::nullopt;
}

Result<std::unique_ptr<Client>> OpenClient(const char* config_path, double timeout_s) {
  RIDGEWAY_RETURN_IF_ERROR(CheckPointer(config_path, "config_path"));
  if (!(timeout_s >= 0 && timeout_s <= kMaxTimeoutS)) {
    return MakeArgumentError("timeout_s {} is not from 0 to {}", timeout_s, kMaxTimeoutS);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(config, LoadClientConfig(config_path));
  if (timeout_s > 0) config.timeout = FromSeconds(timeout_s);
  return Client::Open(config);
}

Result<Entry> LookUpEntry(ridgeway_client* client, const char* path) {
  RIDGEWAY_RETURN_IF_ERROR(CheckCall(client, path));
  return client->client->Lookup(path);
}

Result<DirectoryPage> ListPage(ridgeway_client* client, const char* path, const char* cursor,
                               size_t cursor_size, size_t limit) {
  RIDGEWAY_RETURN_IF_ERROR(CheckCall(client, path));
  RIDGEWAY_RETURN_IF_ERROR(CheckPointer(cursor, "cursor", cursor_size));
  return client->client->ListPage(
      path, {.cursor = std::string(std::string_view(cursor, cursor_size)), .limit = limit});
}

Result<Entry> CreateFile(ridgeway_client* client, const char* path, const ridgeway_fields* fields,
                         uint32_t flags) {
  RIDGEWAY_RETURN_IF_ERROR(CheckCall(client, path, flags, RIDGEWAY_REPLACE));
  RIDGEWAY_ASSIGN_OR_RETURN(values, ImportFields(fields, kAllFields));
  return client->client->Create(path,
                                {.size = values.size.value_or(0),
                                 .locations = values.locations.value_or(std::vector<Location>()),
                                 .mtime_ns = values.mtime_ns,
                                 .replace = (flags & RIDGEWAY_REPLACE) != 0,
                                 .if_version = values.if_version,
                                 .attributes = std::move(values.attributes)});
}

Result<Entry> CreateDirectory(ridgeway_client* client, const char* path,
                              const ridgeway_fields* fields, uint32_t flags) {
  RIDGEWAY_RETURN_IF_ERROR(CheckCall(client, path, flags, RIDGEWAY_PARENTS | RIDGEWAY_EXIST_OK));
  RIDGEWAY_ASSIGN_OR_RETURN(
      values, ImportFields(fields, kAllFields & ~(kFileFields | RIDGEWAY_FIELD_VERSION)));
  return client->client->Mkdir(path, {.parents = (flags & RIDGEWAY_PARENTS) != 0,
                                      .exist_ok = (flags & RIDGEWAY_EXIST_OK) != 0,
                                      .mtime_ns = values.mtime_ns,
                                      .attributes = std::move(values.attributes)});
}

Result<Entry> UpdateEntry(ridgeway_client* client, const char* path,
                          const ridgeway_fields* fields) {
  RIDGEWAY_RETURN_IF_ERROR(CheckCall(client, path));
  RIDGEWAY_ASSIGN_OR_RETURN(options, ImportFields(fields, kAllFields));
  return client->client->Update(path, std::move(options));
}

Result<std::optional<Entry>> RenameEntry(ridgeway_client* client, const char* source,
                                         const char* destination, const uint64_t* if_version,
                                         uint32_t flags) {
  RIDGEWAY_RETURN_IF_ERROR(CheckCall(client, source, flags, RIDGEWAY_REPLACE));
  RIDGEWAY_RETURN_IF_ERROR(CheckPointer(destination, "destination"));
  return client->client->Rename(source, destination, {flags != 0, ImportVersion(if_version)});
}

Result<Entry> DeleteFile(ridgeway_client* client, const char* path, const uint64_t* if_version) {
  RIDGEWAY_RETURN_IF_ERROR(CheckCall(client, path));
  return client->client->Delete(path, {ImportVersion(if_version)});
}

}  // namespace
}  // namespace ridgeway

using namespace ridgeway;

ridgeway_error* ridgeway_open(const char* config_path, double timeout_s, ridgeway_client** client) {
  return Deliver(OpenClient(config_path, timeout_s), client);
}

ridgeway_error* ridgeway_lookup(ridgeway_client* client, const char* path, ridgeway_entry** entry) {
  return Deliver(LookUpEntry(client, path), entry);
}

ridgeway_error* ridgeway_list_page(ridgeway_client* client, const char* path, const char* cursor,
                                   size_t cursor_size, size_t limit, ridgeway_page** page) {
  return Deliver(ListPage(client, path, cursor, cursor_size, limit), page);
}

ridgeway_error* ridgeway_create(ridgeway_client* client, const char* path,
                                const ridgeway_fields* fields, uint32_t flags,
                                ridgeway_entry** entry) {
  return Deliver(CreateFile(client, path, fields, flags), entry);
}

ridgeway_error* ridgeway_mkdir(ridgeway_client* client, const char* path,
                               const ridgeway_fields* fields, uint32_t flags,
                               ridgeway_entry** entry) {
  return Deliver(CreateDirectory(client, path, fields, flags), entry);
}

ridgeway_error* ridgeway_update(ridgeway_client* client, const char* path,
                                const ridgeway_fields* fields, ridgeway_entry** entry) {
  return Deliver(UpdateEntry(client, path, fields), entry);
}

ridgeway_error* ridgeway_rename(ridgeway_client* client, const char* source,
                                const char* destination, const uint64_t* if_version, uint32_t flags,
                                ridgeway_entry** replaced) {
  return Deliver(RenameEntry(client, source, destination, if_version, flags), replaced);
}

ridgeway_error* ridgeway_delete(ridgeway_client* client, const char* path,
                                const uint64_t* if_version, ridgeway_entry** deleted) {
  return Deliver(DeleteFile(client, path, if_version), deleted);
}

ridgeway_error* ridgeway_rmdir(ridgeway_client* client, const char* path) {
  const Status status = CheckCall(client, path);
  return ToError(status.ok() ? client->client->Rmdir(path) : status);
}

ridgeway_error* ridgeway_remove_tree(ridgeway_client* client, const char* path, uint32_t flags) {
  const Status status = CheckCall(client, path, flags, RIDGEWAY_PERMANENT);
  return ToError(status.ok() ? client->client->RemoveTree(path, {flags != 0}) : status);
}

void ridgeway_close(ridgeway_client* client) { delete client; }
void ridgeway_free_error(ridgeway_error* error) { delete static_cast<OwnedError*>(error); }
void ridgeway_free_entry(ridgeway_entry* entry) { delete static_cast<OwnedEntry*>(entry); }
void ridgeway_free_page(ridgeway_page* page) { delete static_cast<OwnedPage*>(page); }
