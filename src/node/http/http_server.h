#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/address.h"
#include "ridgeway/status.h"

namespace ridgeway {

struct HttpRequest {
  std::string_view path;
  std::string_view query;  // Without the "?".
  std::string_view host;   // The Host header. Empty if there is none.
  Address client;
  std::string_view authorization;  // The Authorization header. Empty if there is none.
};

struct HttpResponse {
  int status_code = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// Answers GET requests on threads of its own.
class HttpServer {
 public:
  // Called concurrently.
  using Handler = std::function<HttpResponse(const HttpRequest& request)>;

  // Port 0 picks a free port. If the unsent responses exceed `max_response_bytes`, it closes the
  // connections of the oldest ones.
  static Result<std::unique_ptr<HttpServer>> Start(const Address& address,
                                                   uint64_t max_response_bytes, Handler handler);

  // Waits for the handler calls in progress.
  ~HttpServer();

  const Address& address() const { return address_; }

  // The size of the unsent responses. Thread-safe.
  uint64_t GetResponseBytes() const;

 private:
  class Listener;

  HttpServer(const Address& address, uint64_t max_response_bytes, Handler handler);

  std::unique_ptr<Listener> listener_;
  Address address_;
};

}  // namespace ridgeway
