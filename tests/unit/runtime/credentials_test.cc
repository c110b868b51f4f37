#include <gmock/gmock.h>
#include <sys/stat.h>

#include "runtime/security/certificate_authority.h"
#include "runtime/security/tls_context.h"
#include "unit/runtime/temporary_directory.h"

namespace ridgeway {
namespace {

using testing::HasSubstr;

class CredentialsTest : public TemporaryDirectoryTest {
 protected:
  CertificateAuthority authority = *CertificateAuthority::Create();
  std::string path = directory + "/key.pem";
};

TEST_F(CredentialsTest, FileIsPrivateAndKeepsTheIdentity) {
  const Credentials issued =
      *authority.Issue({"loader", Role::kClient, {{"/a//b/", Access::kWrite}}});
  ASSERT_TRUE(SaveCredentials(issued, path).ok());
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
  const Credentials loaded = *LoadCredentials(path);
  EXPECT_EQ(loaded.identity.serial, issued.identity.serial);
  EXPECT_EQ(loaded.identity.principal.grants.at(0).prefix, "/a/b");
  EXPECT_FALSE(loaded.ticket_key.has_value());
  EXPECT_TRUE(TlsContext::Create(loaded).ok());
  chmod(path.c_str(), 0644);
  EXPECT_THAT(LoadCredentials(path).status().message(), HasSubstr("chmod 600"));
}

TEST_F(CredentialsTest, ReloadedAuthorityIssuesForTheSameCluster) {
  ASSERT_TRUE(authority.Rotate().ok());
  ASSERT_TRUE(authority.Save(path).ok());
  const Principal node{.name = "node", .role = Role::kNode};
  const Credentials expected = *authority.Issue(node);
  const Credentials actual = *CertificateAuthority::Load(path)->Issue(node);
  EXPECT_EQ(actual.authorities_pem, expected.authorities_pem);
  EXPECT_EQ(DecodeCredentials(EncodeCredentials(actual))->ticket_key, expected.ticket_key);
  EXPECT_THAT(LoadCredentials(path).status().message(), HasSubstr("found \"authority 1\""));
}

TEST_F(CredentialsTest, InvalidPrincipalsAreRefused) {
  for (const Principal& principal :
       {Principal{""}, Principal{std::string(65, 'x')}, Principal{"\xff"},
        Principal{"a", Role::kAdmin, {{"/"}}}, Principal{"a", Role::kClient, {{"relative"}}},
        Principal{"a", Role::kClient, std::vector<Grant>(20000, {"/x"})}}) {
    EXPECT_EQ(authority.Issue(principal).code(), ErrorCode::kInvalidArgument);
  }
}

TEST_F(CredentialsTest, DamagedCredentialsGiveAnError) {
  Credentials credentials = *authority.Issue({"a"});
  const std::string pem = EncodeCredentials(credentials);
  for (size_t size = 0; size + 10 < pem.size(); size += 37) {
    EXPECT_EQ(DecodeCredentials(pem.substr(0, size)).code(), ErrorCode::kInvalidArgument);
  }
  credentials.private_key_pem = authority.Issue({"b"})->private_key_pem;
  EXPECT_EQ(TlsContext::Create(credentials).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(LoadCredentials(path).code(), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace ridgeway
