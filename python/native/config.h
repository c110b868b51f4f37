#pragma once

#include <optional>

#include "native/conversion.h"
#include "ridgeway/client_config.h"
#include "runtime/security/credentials.h"

namespace ridgeway::python {

// What the backends of one Python client share, which are one for each forked process.
struct Config {
  // A child takes renewed credentials, but must not fail because the file is gone. Needs the GIL.
  Credentials ReloadCredentials() {
    Result<Credentials> loaded = LoadCredentials(settings.credential_path);
    if (!loaded.ok() && credentials) return *credentials;
    return credentials.emplace(GetValueOrRaise(std::move(loaded)));
  }

  ClientConfig settings;
  std::optional<Credentials> credentials;
};

}  // namespace ridgeway::python
