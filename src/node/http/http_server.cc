#include "node/http/http_server.h"

#include <civetweb.h>
#include <fmt/format.h>

namespace ridgeway {
namespace {

// No inline script or style and no other origin, so even markup in a name could run nothing.
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
    "frame-ancestors 'none'";

std::string_view GetHeader(const mg_connection* connection, const char* name) {
  const char* value = mg_get_header(connection, name);
  return value == nullptr ? "" : value;
}

HttpRequest DescribeRequest(const mg_connection* connection, const mg_request_info& info) {
  const std::string_view ip = info.remote_addr;
  const bool is_ipv6 = ip.find(':') != std::string_view::npos;
  const Result<Address> client =
      Address::Parse(is_ipv6 ? fmt::format("[{}]:{}", ip, info.remote_port)
                             : fmt::format("{}:{}", ip, info.remote_port));
  return {.path = info.local_uri,
          .host = GetHeader(connection, "Host"),
          .client = client.ok() ? *client : Address(),
          .authorization = GetHeader(connection, "Authorization")};
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const Address& address, Handler handler) {
  std::unique_ptr<HttpServer> server(new HttpServer(address, std::move(handler)));
  const std::string address_text = address.ToString();
  const char* options[] = {"listening_ports",
                           address_text.c_str(),
                           "num_threads",
                           "2",
                           "request_timeout_ms",
                           "2000",
                           nullptr};
  mg_callbacks callbacks{};
  callbacks.begin_request = &ServeRequest;
  server->context_ = mg_start(&callbacks, server.get(), options);
  mg_server_port port{};
  if (server->context_ == nullptr || mg_get_server_ports(server->context_, 1, &port) != 1) {
    return Status(
        ErrorCode::kUnavailable,
        fmt::format("cannot listen on {}: it is in use, or is not an address of this host",
                    address_text));
  }
  server->address_.port = port.port;
  return server;
}

HttpServer::~HttpServer() {
  if (context_ != nullptr) mg_stop(context_);
}

int HttpServer::ServeRequest(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const auto& server = *static_cast<const HttpServer*>(request.user_data);
  const HttpResponse response =
      std::string_view(request.request_method) == "GET" && request.local_uri != nullptr
          ? server.handler_(DescribeRequest(connection, request))
          : HttpResponse{405, "only GET is supported\n"};
  mg_response_header_start(connection, response.status_code);
  mg_response_header_add(connection, "Content-Type", response.content_type.c_str(), -1);
  mg_response_header_add(connection, "Content-Length", std::to_string(response.body.size()).c_str(),
                         -1);
  mg_response_header_add(connection, "X-Content-Type-Options", "nosniff", -1);
  mg_response_header_add(connection, "Content-Security-Policy", kContentSecurityPolicy, -1);
  mg_response_header_add(connection, "Cache-Control", "no-store", -1);
  mg_response_header_send(connection);
  mg_write(connection, response.body.data(), response.body.size());
  return response.status_code;
}

}  // namespace ridgeway
