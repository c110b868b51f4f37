#pragma once

#include <memory>

#include "ridgeway/client_config.h"
#include "runtime/security/credential_file.h"

namespace ridgeway::python {

// What the backends of one Python client share, which are one for each forked process.
struct Config {
  ClientConfig settings;
  std::shared_ptr<CredentialFile> credential_file =
      std::make_shared<CredentialFile>(settings.credential_path);
};

}  // namespace ridgeway::python
