#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "mount/data/object_store.h"

namespace ridgeway::mount {

// For one thread. As a file does, an open object outlives its deletion.
class MemoryStore final : public ObjectStore {
 public:
  Result<std::shared_ptr<Object>> OpenObject(const Location& location) override {
    if (!objects.contains(location.object)) return Status(ErrorCode::kIoError, "missing object");
    ++opened_count;
    return {std::make_shared<MemoryObject>(*this, objects.at(location.object))};
  }
  Result<std::shared_ptr<StagedObject>> CreateObject() override {
    return {std::make_shared<MemoryObject>(*this, "")};
  }
  Status ConfirmObject(const PendingObject& object) override {
    unlocked_confirmation_count += !locked_objects.contains(object.location.object);
    if (staging_entries.erase(object.location.object) > 0) return {};
    return Status(ErrorCode::kIoError, "missing staging entry");
  }
  Status DeleteObject(const PendingObject& object) override {
    objects.erase(object.location.object);
    staging_entries.erase(object.location.object);
    return {};
  }
  Result<struct statvfs> GetSpace() override { return Status(ErrorCode::kIoError); }

  std::map<uint64_t, std::string> objects;
  std::set<uint64_t> staging_entries;
  std::set<uint64_t> locked_objects;  // Their StagedObject exists.
  uint64_t unlocked_confirmation_count = 0;
  uint64_t written_bytes = 0;
  uint64_t opened_count = 0;
  bool is_full = false;  // A write then stores half of its bytes, and fails.

 private:
  class MemoryObject final : public StagedObject {
   public:
    MemoryObject(MemoryStore& store, std::string bytes) : store_(store), bytes_(std::move(bytes)) {}
    ~MemoryObject() override {
      if (committed_id_ != 0) store_.locked_objects.erase(committed_id_);
    }

    Status Read(uint64_t offset, std::span<char> buffer) override {
      if (offset + buffer.size() > bytes_.size())
        return Status(ErrorCode::kIoError, "short object");
      bytes_.copy(buffer.data(), buffer.size(), offset);
      return {};
    }
    uint64_t SkipHole(uint64_t offset) override {
      return std::max(offset, std::min(bytes_.find_first_not_of('\0', offset), bytes_.size()));
    }
    Result<uint64_t> GetSize() override { return bytes_.size(); }
    Status Write(uint64_t offset, std::string_view data) override {
      if (store_.is_full) data.remove_suffix(data.size() / 2);
      bytes_.resize(std::max(bytes_.size(), offset + data.size()));
      bytes_.replace(offset, data.size(), data);
      store_.written_bytes += data.size();
      return store_.is_full ? Status(ErrorCode::kNoSpace) : Status();
    }
    Status Resize(uint64_t size) override {
      bytes_.resize(size);
      return {};
    }
    Result<PendingObject> Commit(uint64_t cluster_id) override {
      store_.objects[++store_.last_id_] = bytes_;
      store_.staging_entries.insert(store_.last_id_);
      store_.locked_objects.insert(committed_id_ = store_.last_id_);
      return PendingObject{{0, store_.last_id_}, cluster_id};
    }

   private:
    MemoryStore& store_;
    std::string bytes_;
    uint64_t committed_id_ = 0;
  };

  uint64_t last_id_ = 0;
};

}  // namespace ridgeway::mount
