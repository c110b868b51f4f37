// Usage: installed_client CLIENT_TOML DIRECTORY. Creates DIRECTORY/file with the blocking client,
// and prints its size as the asynchronous client reads it.
#include <ridgeway/async_client.h>
#include <ridgeway/client.h>

#include <cstdlib>
#include <iostream>

namespace {

template <typename Value>
Value GetValueOrExit(ridgeway::Result<Value> result) {
  if (result.ok()) return *std::move(result);
  std::cerr << result.status().ToString() << '\n';
  std::exit(1);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const std::string path = std::string(argv[2]) + "/file";
  const auto config = GetValueOrExit(ridgeway::LoadClientConfig(argv[1]));
  GetValueOrExit(GetValueOrExit(ridgeway::Client::Open(config))->Create(path, {.size = 42}));

  const auto context = GetValueOrExit(ridgeway::ClientContext::Create());
  const auto client = GetValueOrExit(ridgeway::AsyncClient::Open(*context, config));
  client->Lookup(path, {}, [&](ridgeway::Result<ridgeway::Entry> entry) {
    std::cout << GetValueOrExit(std::move(entry)).size << '\n';
    context->Stop();
  });
  context->Run();
}
