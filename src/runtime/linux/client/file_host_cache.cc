#include "runtime/linux/client/file_host_cache.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <mutex>

#include "base/coding.h"
#include "base/descriptor.h"
#include "runtime/security/envelope.h"
#include "runtime/security/openssl.h"

namespace ridgeway {
namespace {

constexpr uint8_t kFormatVersion = 2;
constexpr size_t kMaxFileBytes = 1 << 20;
constexpr Duration kMaxFileAge = 24h;
constexpr int kOpenFlags = O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;

Duration GetWallTime() { return std::chrono::system_clock::now().time_since_epoch(); }

Duration GetAge(Duration wall_time) {
  const Duration now = GetWallTime();
  return now >= wall_time ? now - wall_time : Duration::max();
}

Duration GetFileAge(const struct stat& attributes) {
  return GetAge(attributes.st_mtim.tv_sec * 1s + attributes.st_mtim.tv_nsec * 1ns);
}

// The contents of the files that this process could not write, by name.
struct UnwrittenFiles {
  static UnwrittenFiles& GetInstance() {
    static auto* const instance = new UnwrittenFiles;
    return *instance;
  }

  std::mutex mutex;
  std::map<std::string, std::string> contents;
};

template <typename Visitor>
auto VisitUnwrittenFiles(Visitor visit) {
  const ForkGuard fork_guard;
  UnwrittenFiles& files = UnwrittenFiles::GetInstance();
  const std::lock_guard lock(files.mutex);
  return visit(files.contents);
}

// Returns an empty string on failure.
std::string ReadFile(const Descriptor& directory, const std::string& name) {
  const Descriptor file(openat(directory.get(), name.c_str(), O_RDONLY | kOpenFlags));
  struct stat attributes {};
  if (!file.IsOpen() || fstat(file.get(), &attributes) != 0) return {};
  Result<std::string> content =
      ReadFully(file.get(), 0, std::min<size_t>(attributes.st_size, kMaxFileBytes), name);
  return content.ok() ? *std::move(content) : std::string();
}

bool ReplaceFile(const Descriptor& directory, const std::string& name, std::string_view content) {
  // A write beyond the limit would end the application with SIGXFSZ.
  rlimit size_limit{};
  if (getrlimit(RLIMIT_FSIZE, &size_limit) != 0 || content.size() > size_limit.rlim_cur) {
    return false;
  }
  uint64_t suffix = 0;
  FillRandom(&suffix, sizeof(suffix));
  const std::string temporary_name = fmt::format("{}.{:x}", name, suffix);
  const Descriptor file(openat(directory.get(), temporary_name.c_str(),
                               O_WRONLY | O_CREAT | O_EXCL | kOpenFlags, 0600));
  if (!file.IsOpen()) return false;
  if (WriteFully(file.get(), 0, content, name).ok() &&
      renameat(directory.get(), temporary_name.c_str(), directory.get(), name.c_str()) == 0) {
    return true;
  }
  unlinkat(directory.get(), temporary_name.c_str(), 0);
  return false;
}

// The user may have another use for a directory with the same name.
bool IsCacheFileName(std::string_view name) {
  constexpr size_t kPrefixLength = 2 * sizeof(KeyLabel);
  return name.find_first_not_of("0123456789abcdef") == kPrefixLength && name[kPrefixLength] == '-';
}

void RemoveOldFiles(const Descriptor& directory) {
  dirent** entries = nullptr;
  const int entry_count = scandirat(directory.get(), ".", &entries, nullptr, nullptr);
  for (int index = 0; index < entry_count; ++index) {
    const char* const name = entries[index]->d_name;
    struct stat attributes {};
    if (IsCacheFileName(name) &&
        fstatat(directory.get(), name, &attributes, AT_SYMLINK_NOFOLLOW) == 0 &&
        GetFileAge(attributes) > kMaxFileAge && GetFileAge(attributes) != Duration::max()) {
      unlinkat(directory.get(), name, 0);
    }
    std::free(entries[index]);
  }
  std::free(entries);
}

class FileLock final : public HostCache::Lock {
 public:
  explicit FileLock(Descriptor file) : file_(std::move(file)) {}
  // A forked child has the descriptor too, so closing it would not release the lock.
  ~FileLock() override { flock(file_.get(), LOCK_UN); }

 private:
  const Descriptor file_;
};

// A file is a nonce, and then the sealed wall time of Store and the value.
class FileHostCache final : public HostCache {
 public:
  FileHostCache(const std::string& parent_directory, const SecretKey& secret)
      : directory_path_(fmt::format("{}/ridgeway-{}", parent_directory, geteuid())),
        name_prefix_(fmt::format("{:02x}", fmt::join(HashToLabel(ViewBytes(secret)), ""))),
        key_(DeriveKey(secret, {})) {}

  std::optional<Record> Load(std::string_view name) override {
    const std::string file_name = GetFileName(name);
    std::optional<Record> written = OpenRecord(name, ReadFile(OpenDirectory(), file_name));
    std::optional<Record> unwritten = VisitUnwrittenFiles([&](const auto& contents) {
      const auto content = contents.find(file_name);
      return content == contents.end() ? std::nullopt : OpenRecord(name, content->second);
    });
    if (unwritten && (!written || unwritten->age < written->age)) return unwritten;
    return written;
  }

  void Store(std::string_view name, std::string_view value) override {
    const std::string file_name = GetFileName(name);
    std::string content = SealRecord(name, value);
    const bool is_written = ReplaceFile(CreateDirectory(), file_name, content);
    VisitUnwrittenFiles([&](auto& contents) {
      contents.erase(file_name);
      if (!is_written) contents.emplace(file_name, std::move(content));
    });
  }

  std::unique_ptr<Lock> TryLock(Duration max_hold_time) override {
    const Descriptor directory = CreateDirectory();
    const std::string name = GetFileName("lock");
    // The directory grows only when a new credential or cluster is used.
    if (faccessat(directory.get(), name.c_str(), F_OK, 0) != 0) RemoveOldFiles(directory);
    Descriptor file(openat(directory.get(), name.c_str(), O_WRONLY | O_CREAT | kOpenFlags, 0600));
    struct stat attributes {};
    if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
        fstat(file.get(), &attributes) == 0 && GetFileAge(attributes) < max_hold_time) {
      return nullptr;
    }
    futimens(file.get(), nullptr);  // If the holder is too slow, the others now wait for us.
    return std::make_unique<FileLock>(std::move(file));
  }

 private:
  std::string GetFileName(std::string_view name) const {
    return fmt::format("{}-{}", name_prefix_, name);
  }

  // On failure returns a closed descriptor, with which every system call fails.
  Descriptor OpenDirectory() const {
    Descriptor directory(open(directory_path_.c_str(), O_RDONLY | O_DIRECTORY | kOpenFlags));
    struct stat attributes {};
    const bool is_private = directory.IsOpen() && fstat(directory.get(), &attributes) == 0 &&
                            attributes.st_uid == geteuid() && (attributes.st_mode & 0777) == 0700;
    return is_private ? std::move(directory) : Descriptor();
  }

  Descriptor CreateDirectory() const {
    mkdir(directory_path_.c_str(), 0700);
    return OpenDirectory();
  }

  std::string SealRecord(std::string_view name, std::string_view value) const {
    std::string plaintext;
    AppendFixed(GetWallTime().count(), plaintext);
    plaintext.append(value);
    Nonce nonce;
    FillRandom(nonce.data(), nonce.size());
    std::string content(ViewBytes(nonce));
    content.resize(nonce.size() + plaintext.size() + kTagBytes);
    SealMessage(key_, nonce, name, plaintext, content.data() + nonce.size());
    return content;
  }

  std::optional<Record> OpenRecord(std::string_view name, std::string_view content) const {
    ByteReader reader(content);
    const auto nonce = reader.ReadFixed<Nonce>();
    if (reader.remaining().size() < sizeof(int64_t) + kTagBytes) return std::nullopt;
    std::string plaintext(reader.remaining().size() - kTagBytes, '\0');
    if (!OpenMessage(key_, nonce, name, reader.remaining(), plaintext.data())) return std::nullopt;
    const Duration age = GetAge(Duration(ByteReader(plaintext).ReadFixed<int64_t>()));
    plaintext.erase(0, sizeof(int64_t));
    return Record{std::move(plaintext), age};
  }

  const std::string directory_path_;
  const std::string name_prefix_;
  const SecretKey key_;
};

}  // namespace

std::string GetHostCacheParentDirectory() {
  if (const char* const directory = secure_getenv("RIDGEWAY_CACHE_DIRECTORY")) return directory;
  // A batch job often inherits the variable from a login session on another host.
  const char* const directory = secure_getenv("XDG_RUNTIME_DIR");
  return directory != nullptr && access(directory, W_OK) == 0 ? directory : "/dev/shm";
}

std::shared_ptr<HostCache> OpenHostCache(const std::string& parent_directory,
                                         const Credentials& credentials,
                                         std::vector<std::string> seeds) {
  std::string material{kFormatVersion, kFeatureVersion};
  AppendBytes(credentials.private_key_pem, material);
  AppendBytes(credentials.certificate_chain_pem, material);
  AppendBytes(credentials.authorities_pem, material);
  std::ranges::sort(seeds);
  for (const std::string& seed : seeds) AppendBytes(seed, material);
  return std::make_shared<FileHostCache>(parent_directory, HashToKey(material));
}

}  // namespace ridgeway
