#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace ridgeway {

// The numeric values are part of the wire and storage formats.
enum class ErrorCode : uint8_t {
  kOk = 0,
  kNotFound = 1,
  kExists = 2,
  kNotDirectory = 3,
  kIsDirectory = 4,
  kNotEmpty = 5,
  kInvalidArgument = 6,
  kNameTooLong = 7,
  kPermissionDenied = 8,
  kNoSpace = 9,
  kVersionMismatch = 10,
  kUnavailable = 11,     // The operation was certainly not applied. It may be retried.
  kOutcomeUnknown = 12,  // A write may have been applied, or may still be.
  kIoError = 13,
  kCorruption = 14,
  kQuotaExceeded = 15,
  kReadOnly = 16,       // The write would change a sealed tree.
  kLinkLoop = 17,       // A path has more than kMaxFollowedLinkCount symbolic links.
  kCursorExpired = 18,  // The change feed no longer has all changes after a cursor.
};

// Returns the snake_case name of `code`, such as "not_found".
std::string_view GetErrorName(ErrorCode code);

// Success, or an error code with a message that names the cause.
class [[nodiscard]] Status {
 public:
  Status() = default;
  explicit Status(ErrorCode code, std::string message = {})
      : code_(code), message_(std::move(message)) {}

  bool ok() const { return code_ == ErrorCode::kOk; }
  ErrorCode code() const { return code_; }
  const std::string& message() const { return message_; }

  // Returns "<error name>: <message>".
  std::string ToString() const;

 private:
  ErrorCode code_ = ErrorCode::kOk;
  std::string message_;
};

// A value, or the error that prevented it. Accessing the value of an error throws
// std::bad_optional_access.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : value_(std::move(value)) {}
  Result(Status error) : status_(std::move(error)) {}

  bool ok() const { return value_.has_value(); }
  ErrorCode code() const { return status_.code(); }
  const Status& status() const { return status_; }

  T& operator*() & { return value_.value(); }
  const T& operator*() const& { return value_.value(); }
  T&& operator*() && { return std::move(value_).value(); }
  T* operator->() { return &value_.value(); }
  const T* operator->() const { return &value_.value(); }

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace ridgeway
