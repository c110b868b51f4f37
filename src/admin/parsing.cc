#include "admin/parsing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <charconv>
#include <cmath>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/errors.h"
#include "base/path.h"
#include "client/scans/list_filters.h"

namespace ridgeway {
namespace {

// Converts "1.2340e+03" to "1234". Returns nothing unless the text spells every digit of an
// integer: "1.2E+15" is how spreadsheets write the numbers that they have rounded.
std::optional<std::string> ExpandExponent(std::string_view text) {
  const size_t marker = text.find_first_of("eE");
  size_t exponent = 0;
  if (marker == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(marker + 1)), &exponent)) {
    return std::nullopt;
  }
  const std::string_view mantissa = text.substr(0, marker);
  const size_t point = mantissa.find('.');
  const std::string_view fraction =
      point == std::string_view::npos ? "" : mantissa.substr(point + 1);
  if (exponent > fraction.size() ||
      fraction.find_first_not_of('0', exponent) != std::string_view::npos) {
    return std::nullopt;
  }
  return std::string(mantissa.substr(0, point)).append(fraction.substr(0, exponent));
}

// `text` is `value` in floating-point notation, so its writer has probably held it in a double.
template <typename Integer>
Result<Integer> CheckExactAsDouble(std::string_view field_name, std::string_view text,
                                   Integer value) {
  if (std::abs(static_cast<double>(value)) < 0x1p53) return value;
  return MakeArgumentError(
      "{} {} is a floating-point number that is too large to be exact; write it as an integer",
      field_name, QuoteExcerpt(text));
}

}  // namespace

std::string_view TrimSpace(std::string_view text) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {trimmed.data(), trimmed.size()};
}

template <typename Integer>
Result<Integer> ParseInteger(std::string_view field_name, std::string_view text) {
  std::string_view digits = TrimSpace(text);
  if (digits.starts_with('+')) digits.remove_prefix(1);
  Integer value = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  const std::string_view suffix = digits.substr(end - digits.data());
  if (error == std::errc() && suffix.empty()) return value;
  // ".000" is refused: it is a thousands group in many locales.
  if (error == std::errc() && (suffix == ".0" || suffix == ".00")) {
    return CheckExactAsDouble(field_name, text, value);
  }
  if (const std::optional<std::string> expanded = ExpandExponent(digits)) {
    RIDGEWAY_ASSIGN_OR_RETURN(expanded_value, ParseInteger<Integer>(field_name, *expanded));
    return CheckExactAsDouble(field_name, text, expanded_value);
  }
  return MakeArgumentError(
      "{} {} is not an integer from {} to {}, with all its digits and no separator or unit",
      field_name, QuoteExcerpt(text), std::numeric_limits<Integer>::min(),
      std::numeric_limits<Integer>::max());
}

template Result<uint32_t> ParseInteger(std::string_view, std::string_view);
template Result<uint64_t> ParseInteger(std::string_view, std::string_view);
template Result<int64_t> ParseInteger(std::string_view, std::string_view);

Result<double> ParseNumber(const std::string& text, double minimum, double maximum) {
  double value = 0;
  if (absl::SimpleAtod(text, &value) && value >= minimum && value <= maximum) return value;
  return MakeArgumentError("value {} is not a number from {} to {}", QuoteExcerpt(text), minimum,
                           maximum);
}

Status ParsePart(std::string_view text, ListPart& part) {
  const size_t slash = text.find('/');
  if (slash == text.npos) return MakeArgumentError("{} is not INDEX/COUNT", QuoteExcerpt(text));
  RIDGEWAY_ASSIGN_OR_RETURN(index, ParseInteger<uint32_t>("INDEX", text.substr(0, slash)));
  RIDGEWAY_ASSIGN_OR_RETURN(count, ParseInteger<uint32_t>("COUNT", text.substr(slash + 1)));
  part = {index, count};
  return GetListedHashes(part, /*name_prefix=*/"").status();
}

}  // namespace ridgeway
