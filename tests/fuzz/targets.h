#pragma once

#include <array>
#include <string>
#include <string_view>

namespace ridgeway::fuzz {

struct Target {
  std::string_view name;
  std::string (*make_valid_input)();

  // Returns true if the decoder accepted `input`. Aborts if an invariant fails.
  bool (*run)(std::string_view input);
};

extern const Target kRequestTarget;
extern const Target kReplyTarget;
extern const Target kPageTarget;
extern const Target kLogSegmentTarget;
extern const Target kLogRecordTarget;
extern const Target kSnapshotTarget;
extern const Target kJsonLineTarget;
extern const Target kCsvTarget;

inline constexpr std::array kTargets = {&kRequestTarget,    &kReplyTarget,     &kPageTarget,
                                        &kLogSegmentTarget, &kLogRecordTarget, &kSnapshotTarget,
                                        &kJsonLineTarget,   &kCsvTarget};

}  // namespace ridgeway::fuzz
