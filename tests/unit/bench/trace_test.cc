#include "bench/replay/trace.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

namespace ridgeway::bench {
namespace {

using testing::HasSubstr;

const std::string kValidLine = R"({"at_us": 5, "client": 7, "op": "lookup", "path": "/a"})";

Result<Trace> ParseTrace(const std::string& text) {
  const int descriptor = memfd_create("trace", 0);
  EXPECT_EQ(pwrite(descriptor, text.data(), text.size(), 0), text.size());
  Result<Trace> trace = ReadTrace(descriptor);
  close(descriptor);
  return trace;
}

TEST(TraceTest, GroupsRequestsByClientInFileOrder) {
  const Result<Trace> trace = ParseTrace(
      R"({"at_us":9,"client":7,"op":"create","path":"/\udcff","size":3,"expect":"exists",)"
      R"("locations":[{"server":17,"object":991}]})"
      "\n"
      R"({"at_us":1,"client":2,"op":"list","path":"/","expect":"any"})"
      "\n"
      R"({"at_us":2,"client":7,"op":"rename","path":"/a","to":"/b","replace":true,"expect":"ok"})");
  ASSERT_TRUE(trace.ok()) << trace.status().ToString();
  EXPECT_EQ(trace->last_at_us, 9);
  ASSERT_EQ(trace->requests_by_client.size(), 2);
  const TraceRequest& create = trace->requests_by_client[0].at(0);
  EXPECT_EQ(create.path, "/\xff");
  EXPECT_EQ(create.expected_code, ErrorCode::kExists);
  EXPECT_EQ(create.create_options.size, 3);
  EXPECT_EQ(create.create_options.locations, (std::vector<Location>{{17, 991}}));
  const TraceRequest& rename = trace->requests_by_client[0].at(1);
  EXPECT_EQ(rename.destination, "/b");
  EXPECT_TRUE(rename.replace);
  EXPECT_EQ(trace->requests_by_client[1].at(0).expected_code, std::nullopt);
}

TEST(TraceTest, AcceptsByteOrderMarkCrlfEmptyLinesAndOtherLetterCase) {
  const Result<Trace> trace = ParseTrace(
      "\xef\xbb\xbf" + kValidLine + "\r\n\r\n" +
      R"( {"AT_US": "6", "Client": 7.0, "Op": "MKDIR", "path": "/A", "expect": "Not_Found"} )");
  ASSERT_TRUE(trace.ok()) << trace.status().ToString();
  const TraceRequest& request = trace->requests_by_client.at(0).at(1);
  EXPECT_EQ(request.line_number, 3);
  EXPECT_EQ(request.operation, TraceOperation::kMkdir);
  EXPECT_EQ(request.path, "/A");
  EXPECT_EQ(request.expected_code, ErrorCode::kNotFound);
}

TEST(TraceTest, NamesTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{", "not a JSON object"},
      {"[1]", "not a JSON object"},
      {kValidLine + kValidLine, "text follows"},
      {R"({"at_us":1,"op":"lookup","path":"/"})", "\"client\" is missing"},
      {R"({"at_us":-1,"client":1,"op":"lookup","path":"/"})", "at_us"},
      {R"({"at_us":1,"client":1,"op":"stat","path":"/"})", "op \"stat\""},
      {R"({"at_us":1,"client":1,"op":"lookup","path":"a"})", "absolute"},
      {R"({"at_us":1,"client":1,"op":"rename","path":"/a"})", "\"to\" is missing"},
      {R"({"at_us":1,"client":1,"op":"lookup","path":"/","expect":"yes"})", "expect \"yes\""},
      {R"({"at_us":1,"client":1,"op":"lookup","path":"/","path":"/a"})", "twice"}};
  const std::string first_lines = kValidLine + "\n\n";
  for (const auto& [line, cause] : cases) {
    EXPECT_THAT(ParseTrace(first_lines + line).status().message(),
                testing::AllOf(HasSubstr("line 3: "), HasSubstr(cause)));
  }
  EXPECT_THAT(ParseTrace("\n").status().message(), HasSubstr("no request"));
}

}  // namespace
}  // namespace ridgeway::bench
